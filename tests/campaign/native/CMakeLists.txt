# Neither target is installed.
add_library(cellfs_fault_layer MODULE fault_layer.cc)
set_target_properties(cellfs_fault_layer PROPERTIES
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
# A sanitizer's interceptors call into the layer, so it must not call back.
target_compile_options(cellfs_fault_layer PRIVATE -fno-sanitize=all)
target_link_options(cellfs_fault_layer PRIVATE -fno-sanitize=all)
cellfs_enable_warnings(cellfs_fault_layer)

cellfs_add_program(cellfs-rpc-bridge cellfs_rpc)

add_custom_target(fault_campaign DEPENDS cellfs_fault_layer cellfs-rpc-bridge cellfs cellfs-load
                                         cellfs-fileserver cellfs-locationd cellfs-supervisor)
