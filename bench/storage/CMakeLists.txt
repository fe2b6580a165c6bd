cellfs_add_library(storage_bench cellfs_load cellfs_volume)
cellfs_add_program(cellfs-storage-bench cellfs_storage_bench CLI11::CLI11)
cellfs_link_heap(cellfs-storage-bench)
