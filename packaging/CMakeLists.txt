# What `cmake --install` installs, after a build of the target `distribution`. Each component is one
# Debian package. Files that only work in system directories are listed in debian/*.install.
include(GNUInstallDirs)

set(manual_directory ${CMAKE_CURRENT_BINARY_DIR}/man)
add_custom_target(distribution
  COMMAND ${CMAKE_COMMAND} -E rm -rf ${manual_directory}
  COMMAND cellfs help man --output ${manual_directory}
  COMMAND cellfs help completion > cellfs.bash)

# Installs a program without subcommands, with a manual page made from its --help.
function(cellfs_install_program program component summary)
  add_custom_target(${program}_manual VERBATIM
    COMMAND help2man --no-info --section 8 --name ${summary} --output ${program}.8
            $<TARGET_FILE:${program}>)
  add_dependencies(distribution ${program}_manual)
  install(TARGETS ${program} COMPONENT ${component})
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${program}.8
          DESTINATION ${CMAKE_INSTALL_MANDIR}/man8 COMPONENT ${component})
endfunction()

install(TARGETS cellfs COMPONENT client)
add_dependencies(distribution pam_cellfs)
install(TARGETS pam_cellfs DESTINATION lib/${CMAKE_LIBRARY_ARCHITECTURE}/security COMPONENT client)
install(DIRECTORY ${manual_directory}/ DESTINATION ${CMAKE_INSTALL_MANDIR}/man1 COMPONENT client)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/cellfs.bash RENAME cellfs
        DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions COMPONENT client)
install(FILES ../README.md ../CHANGELOG.md TYPE DOC COMPONENT client)
install(DIRECTORY ../docs TYPE DOC COMPONENT client)

cellfs_install_program(cellfs-fileserver server "serve the volumes on one machine's disks")
cellfs_install_program(cellfs-locationd server "run one member of the location database")
cellfs_install_program(cellfs-supervisor server "start and watch one node of a cell")
cellfs_install_program(cellfs-load server "load a cell with simulated clients")
install(DIRECTORY monitoring ../bench/workloads
        DESTINATION ${CMAKE_INSTALL_DATADIR}/cellfs COMPONENT server)
