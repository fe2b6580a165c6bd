cellfs_add_program(cellfs-location-bench cellfs_supervisor CLI11::CLI11)
