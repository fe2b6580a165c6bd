# Each directory unit/LIBRARY or simulation/LIBRARY is one test program that links cellfs_LIBRARY.
foreach(kind unit simulation)
  file(GLOB directories CONFIGURE_DEPENDS ${kind}/*)
  foreach(directory ${directories})
    get_filename_component(library ${directory} NAME)
    set(target ${library}_${kind}_test)
    file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${directory}/*.cc)
    add_executable(${target} ${sources})
    set_target_properties(${target} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
    target_include_directories(${target} PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
    target_link_libraries(${target} PRIVATE cellfs_${library} GTest::gmock GTest::gtest_main)
    cellfs_enable_warnings(${target})
    add_test(NAME ${target} COMMAND ${target})
  endforeach()
endforeach()
target_link_libraries(fileserver_simulation_test PRIVATE cellfs_client)  # For both sides of the lease.
target_link_libraries(location_simulation_test PRIVATE cellfs_fileserver)  # For its controllers.

add_subdirectory(protocol)
add_subdirectory(tools)
add_subdirectory(campaign/native)
add_subdirectory(fuzz)
