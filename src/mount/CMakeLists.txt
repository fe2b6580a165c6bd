cellfs_add_library(mount cellfs_client PkgConfig::fuse)
