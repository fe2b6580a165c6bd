cellfs_add_program(cellfs-call-methods cellfs_rpc)

add_library(cellfs_suspend_layer MODULE suspend_layer.cc)
set_target_properties(cellfs_suspend_layer PROPERTIES
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
target_compile_options(cellfs_suspend_layer PRIVATE -fno-sanitize=all)
target_link_options(cellfs_suspend_layer PRIVATE -fno-sanitize=all)
cellfs_enable_warnings(cellfs_suspend_layer)
