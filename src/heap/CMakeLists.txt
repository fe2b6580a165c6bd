# An object library, so that it takes effect in every program that links it, and in no other.
add_library(cellfs_heap OBJECT heap.cc)
target_include_directories(cellfs_heap PRIVATE ..)
target_link_libraries(cellfs_heap PUBLIC PkgConfig::jemalloc)
cellfs_enable_warnings(cellfs_heap)
