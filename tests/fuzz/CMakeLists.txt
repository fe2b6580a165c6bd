# The parsers are compiled again with coverage feedback, and take precedence over the libraries'.
set(parser_sources
    auth/acl.cc auth/token.cc base/cell_config.cc base/input_checks.cc base/record_format.cc
    base/units.cc
    cli/account_file.cc client/disk_cache.cc store/checkpoint_file.cc
    maintenance/afs/converter.cc maintenance/afs/directory.cc
    maintenance/afs/dump_reader.cc maintenance/afs/protection.cc maintenance/pack.cc
    rpc/tls/record_cipher.cc rpc/server/server_connection.cc rpc/server/connection_calls.cc
    rpc/transport.cc store/frame.cc stream/stream.cc)
list(TRANSFORM parser_sources PREPEND ${PROJECT_SOURCE_DIR}/src/)
add_executable(parser_fuzzer parser_fuzzer.cc ${parser_sources})
set_target_properties(parser_fuzzer PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_include_directories(parser_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_options(parser_fuzzer PRIVATE -fsanitize=fuzzer)
target_link_libraries(parser_fuzzer PRIVATE -fsanitize=fuzzer cellfs_location cellfs_maintenance
                                            cellfs_store GTest::gmock ${CSV_LIBRARY})
cellfs_enable_warnings(parser_fuzzer)

# A short seeded run of each target. For a longer one, pass a corpus directory and omit -runs.
set(data ${PROJECT_SOURCE_DIR}/tests/data/openafs)
set(afs_dump_options -seed_inputs=${data}/full.dump,${data}/incremental.dump)
set(afs_users_options -seed_inputs=${data}/protection.txt)
foreach(target text stream afs_dump afs_users accounts pack location_log segment checkpoint
               disk_cache tls_record rpc_frames)
  add_test(NAME fuzz_${target}
           COMMAND parser_fuzzer -seed=1 -runs=100000 -max_total_time=5 ${${target}_options})
  set_tests_properties(fuzz_${target} PROPERTIES ENVIRONMENT CELLFS_FUZZ_TARGET=${target})
endforeach()
