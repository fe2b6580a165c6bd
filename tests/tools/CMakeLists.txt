cellfs_add_program(cellfs-call-methods cellfs_rpc)

foreach(layer suspend_layer wall_clock_layer)
  add_library(cellfs_${layer} MODULE ${layer}.cc)
  set_target_properties(cellfs_${layer} PROPERTIES
                        LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
  target_compile_options(cellfs_${layer} PRIVATE -fno-sanitize=all)
  target_link_options(cellfs_${layer} PRIVATE -fno-sanitize=all)
  cellfs_enable_warnings(cellfs_${layer})
endforeach()
