cellfs_add_library(store cellfs_sched ${ROCKSDB_LIBRARY})
