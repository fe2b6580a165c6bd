cellfs_add_program(cellfs-call-methods cellfs_rpc)
