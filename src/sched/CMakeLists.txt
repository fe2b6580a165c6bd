cellfs_add_library(sched cellfs_base)
