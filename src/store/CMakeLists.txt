cellfs_add_library(store cellfs_base ${ROCKSDB_LIBRARY})
