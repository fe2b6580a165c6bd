add_custom_command(
  OUTPUT load.pb.cc load.pb.h
  COMMAND protobuf::protoc --proto_path=${CMAKE_CURRENT_SOURCE_DIR}/.. --cpp_out=.. load/load.proto
  DEPENDS load.proto)
add_library(cellfs_load_proto STATIC load.pb.cc)
target_include_directories(cellfs_load_proto SYSTEM PUBLIC ${CMAKE_CURRENT_BINARY_DIR}/..)
target_link_libraries(cellfs_load_proto PUBLIC protobuf::libprotobuf)

cellfs_add_library(load cellfs_load_proto cellfs_tree_copy cellfs_supervisor
                   nlohmann_json::nlohmann_json)
cellfs_add_program(cellfs-load cellfs_load CLI11::CLI11)
cellfs_link_heap(cellfs-load)
