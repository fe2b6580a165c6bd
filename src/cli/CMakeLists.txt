cellfs_add_library(cli cellfs_maintenance cellfs_mount cellfs_supervisor CLI11::CLI11)
cellfs_add_program(cellfs cellfs_cli)
