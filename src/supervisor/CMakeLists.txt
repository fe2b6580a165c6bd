cellfs_add_library(supervisor cellfs_location_client PkgConfig::prometheus)
cellfs_add_program(cellfs-supervisor cellfs_supervisor CLI11::CLI11)
