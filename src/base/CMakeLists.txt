cellfs_add_library(base cellfs_proto Boost::headers fmt::fmt spdlog::spdlog Threads::Threads
                   tomlplusplus::tomlplusplus OpenSSL::Crypto PkgConfig::xxhash)
target_compile_definitions(cellfs_base PUBLIC CELLFS_VERSION="${PROJECT_VERSION}")
