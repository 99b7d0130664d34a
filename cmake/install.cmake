# Installation and the Debian package. Every installed path is relative to the prefix, so the tree can be moved.
include(CMakePackageConfigHelpers)

set(reprise_pkg_config_names reprise)
if(REPRISE_BUILD_FORTRAN)
  list(APPEND reprise_pkg_config_names reprise-fortran)
  set(reprise_module_directory ${CMAKE_INSTALL_LIBDIR}/reprise/fortran)
  install(FILES ${PROJECT_BINARY_DIR}/fortran/reprise.mod DESTINATION ${reprise_module_directory})
endif()
set(reprise_package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/reprise)

# The launch path is inline, so the binary interface changes with each minor version.
set_target_properties(reprise PROPERTIES VERSION ${PROJECT_VERSION}
                      SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})
install(TARGETS reprise EXPORT reprise_targets INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR} ${reprise_module_directory})
install(TARGETS reprise-audit reprise-files LIBRARY DESTINATION ${CMAKE_INSTALL_LIBDIR})
install(DIRECTORY include/reprise TYPE INCLUDE)
install(CODE "set(source_directory [[${PROJECT_SOURCE_DIR}]])\nset(destination [[${CMAKE_INSTALL_DOCDIR}]])")
install(SCRIPT cmake/install_documentation.cmake)
install(PROGRAMS examples/slurm/reprise.sbatch DESTINATION ${CMAKE_INSTALL_DATADIR}/reprise)

# What `cmake --install` needs.
add_custom_target(reprise_installed)
foreach(target reprise reprise-files reprise_cli coastal reprise-bench reprise_python_module reprise_python)
  if(TARGET ${target})
    add_dependencies(reprise_installed ${target})
  endif()
endforeach()

# A project that includes Reprise through FetchContent builds only the first of these.
foreach(program reprise_cli coastal reprise-bench)
  if(TARGET ${program})
    set_target_properties(${program} PROPERTIES INSTALL_RPATH $ORIGIN/${reprise_bin_to_lib})
    install(TARGETS ${program})
  endif()
endforeach()

install(EXPORT reprise_targets NAMESPACE reprise:: FILE reprise-config.cmake DESTINATION ${reprise_package_directory})
write_basic_package_version_file(reprise-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/reprise-config-version.cmake DESTINATION ${reprise_package_directory})

file(RELATIVE_PATH reprise_lib_to_include ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
list(JOIN reprise_fortran_options " " reprise_fortran_flags)
foreach(name ${reprise_pkg_config_names})
  configure_file(cmake/${name}.pc.in ${name}.pc @ONLY)
  install(FILES ${PROJECT_BINARY_DIR}/${name}.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
endforeach()

if(NOT PROJECT_IS_TOP_LEVEL)
  return()
endif()
set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Reprise developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Distributed task runtime with automatic tracing")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "Runs sequential C++, C and Fortran programs in parallel across a cluster.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS etcd-server)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/cmake/debian/preinst ${PROJECT_SOURCE_DIR}/cmake/debian/postinst)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "g++, gfortran, cmake, pkg-config")
set(CPACK_STRIP_FILES ON)
include(CPack)
