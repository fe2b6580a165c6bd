file(GLOB schemas CONFIGURE_DEPENDS *.proto)
foreach(schema ${schemas})
  get_filename_component(stem ${schema} NAME_WE)
  set(output ${CMAKE_CURRENT_BINARY_DIR}/${stem}.pb)
  add_custom_command(
    OUTPUT ${output}.cc ${output}.h
    COMMAND protobuf::protoc --proto_path=${PROJECT_SOURCE_DIR} --cpp_out=${PROJECT_BINARY_DIR}
            --dependency_out=${output}.d ${schema}
    DEPENDS ${schema}
    DEPFILE ${output}.d)
  list(APPEND sources ${output}.cc)
endforeach()

add_library(cellfs_proto STATIC ${sources})
target_include_directories(cellfs_proto SYSTEM PUBLIC ${PROJECT_BINARY_DIR})
target_link_libraries(cellfs_proto PUBLIC protobuf::libprotobuf)
