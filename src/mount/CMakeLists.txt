cellfs_add_library(mount cellfs_client PkgConfig::fuse)
target_compile_definitions(cellfs_mount PUBLIC FUSE_USE_VERSION=314)
