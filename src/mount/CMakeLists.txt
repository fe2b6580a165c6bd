cellfs_add_library(mount cellfs_tree_copy PkgConfig::fuse)
target_compile_definitions(cellfs_mount PUBLIC FUSE_USE_VERSION=314)
