cellfs_add_library(rpc cellfs_auth cellfs_runtime cellfs_sched OpenSSL::SSL ${IPSEC_MB_LIBRARY})
