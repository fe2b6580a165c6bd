cellfs_add_library(rpc cellfs_auth OpenSSL::SSL ${IPSEC_MB_LIBRARY})
