cellfs_add_library(load cellfs_client cellfs_supervisor nlohmann_json::nlohmann_json)
cellfs_add_program(cellfs-load cellfs_load CLI11::CLI11)
