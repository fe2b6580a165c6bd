cellfs_add_library(raft cellfs_base)
