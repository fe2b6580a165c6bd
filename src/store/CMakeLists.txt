cellfs_add_library(store cellfs_runtime cellfs_sched PkgConfig::lz4 ${ROCKSDB_LIBRARY})
