cellfs_add_library(location cellfs_raft cellfs_client)
cellfs_add_program(cellfs-locationd cellfs_location CLI11::CLI11)
