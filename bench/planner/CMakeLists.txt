cellfs_add_program(cellfs-planner-bench cellfs_location CLI11::CLI11)
