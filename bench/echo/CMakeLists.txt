cellfs_add_library(echo cellfs_rpc)
target_include_directories(cellfs_echo PUBLIC ${PROJECT_SOURCE_DIR}/tests)
cellfs_add_program(cellfs-echo-bench cellfs_echo CLI11::CLI11)
