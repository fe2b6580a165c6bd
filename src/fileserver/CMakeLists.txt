cellfs_add_library(fileserver cellfs_volume cellfs_client)
cellfs_add_program(cellfs-fileserver cellfs_fileserver CLI11::CLI11)
cellfs_link_heap(cellfs-fileserver)
