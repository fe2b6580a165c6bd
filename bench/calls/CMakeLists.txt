cellfs_add_program(cellfs-call-bench cellfs_supervisor CLI11::CLI11)
