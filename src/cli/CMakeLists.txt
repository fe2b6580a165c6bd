cellfs_add_library(cli cellfs_gateway cellfs_maintenance cellfs_mount cellfs_supervisor
                   cellfs_tree_copy CLI11::CLI11 PkgConfig::ldap ${CSV_LIBRARY})
# Commands register themselves, so the linker must keep objects that nothing references.
cellfs_add_program(cellfs "$<LINK_LIBRARY:WHOLE_ARCHIVE,cellfs_cli>")
