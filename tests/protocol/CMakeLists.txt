# Sends raw file calls to a real cell. It is built beside the servers, which it starts.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(file_protocol_test ${sources})
target_include_directories(file_protocol_test PRIVATE ..)
target_link_libraries(file_protocol_test PRIVATE cellfs_client cellfs_supervisor GTest::gmock
                                                 GTest::gtest_main)
cellfs_enable_warnings(file_protocol_test)
add_dependencies(file_protocol_test cellfs cellfs-fileserver cellfs-locationd cellfs-supervisor)
add_test(NAME file_protocol_test COMMAND file_protocol_test)
