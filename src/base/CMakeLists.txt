cellfs_add_library(base cellfs_proto Boost::headers fmt::fmt spdlog::spdlog Threads::Threads
                   tomlplusplus::tomlplusplus OpenSSL::Crypto PkgConfig::xxhash)
set_property(SOURCE version.cc PROPERTY COMPILE_DEFINITIONS CELLFS_VERSION="${PROJECT_VERSION}")
