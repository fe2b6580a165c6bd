cellfs_add_library(auth cellfs_base OpenSSL::Crypto PkgConfig::gssapi PkgConfig::sodium)
