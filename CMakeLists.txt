cmake_minimum_required(VERSION 3.25)
project(cellfs VERSION 0.8.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
add_compile_options(-fno-omit-frame-pointer)

include(cmake/dependencies.cmake)
include(cmake/targets.cmake)
enable_testing()

add_subdirectory(proto)
# In dependency order: a library links only libraries that precede it.
foreach(library heap base auth runtime sched rpc stream raft store volume location_client client
                tree_copy location fileserver mount gateway maintenance supervisor cli)
  add_subdirectory(src/${library})
endforeach()
add_subdirectory(src/pam)
add_subdirectory(bench)
add_subdirectory(tests)
add_subdirectory(packaging)

add_custom_target(programs)
add_dependencies(programs cellfs cellfs-fileserver cellfs-locationd cellfs-supervisor cellfs-load
                 pam_cellfs)
