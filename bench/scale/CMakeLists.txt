cellfs_add_program(cellfs-scale-bench cellfs_client cellfs_supervisor CLI11::CLI11)
cellfs_link_heap(cellfs-scale-bench)
