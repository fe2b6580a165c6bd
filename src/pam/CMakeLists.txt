# Login programs load this module, so it links no library of the project and no sanitizer runtime.
add_library(pam_cellfs MODULE module.cc)
target_compile_options(pam_cellfs PRIVATE -fno-sanitize=all)
target_link_options(pam_cellfs PRIVATE -fno-sanitize=all)
target_link_libraries(pam_cellfs PRIVATE PkgConfig::pam)
set_target_properties(pam_cellfs PROPERTIES PREFIX "" DISABLE_PRECOMPILE_HEADERS ON
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
cellfs_enable_warnings(pam_cellfs)
