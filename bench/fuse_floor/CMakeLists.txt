cellfs_add_program(cellfs-fuse-floor PkgConfig::fuse)
target_compile_definitions(cellfs-fuse-floor PRIVATE FUSE_USE_VERSION=314)
