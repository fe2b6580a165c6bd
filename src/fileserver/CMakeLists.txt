cellfs_add_library(fileserver cellfs_volume cellfs_client)
cellfs_add_program(cellfs-fileserver cellfs_fileserver CLI11::CLI11)
# Sanitizers need their own allocator.
if(NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  target_link_libraries(cellfs-fileserver PRIVATE PkgConfig::jemalloc)
endif()
