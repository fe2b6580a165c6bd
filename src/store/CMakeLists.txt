cellfs_add_library(store cellfs_sched PkgConfig::lz4 ${ROCKSDB_LIBRARY})
