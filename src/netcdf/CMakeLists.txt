# Only this program links libnetcdf, so a user's program may link any version. libreprise finds it beside itself.
pkg_check_modules(netcdf IMPORTED_TARGET GLOBAL netcdf)
if(NOT netcdf_FOUND)
  message(WARNING "libnetcdf was not found, so load_fields and load_forcing will read only Zarr stores")
  return()
endif()
add_executable(reprise-netcdf-reader reader/main.cpp)
target_include_directories(reprise-netcdf-reader PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(reprise-netcdf-reader PRIVATE PkgConfig::netcdf fmt::fmt nlohmann_json::nlohmann_json)
set_target_properties(reprise-netcdf-reader PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}
                      INSTALL_RPATH_USE_LINK_PATH ON)
add_dependencies(reprise_objects reprise-netcdf-reader)
install(TARGETS reprise-netcdf-reader RUNTIME DESTINATION ${CMAKE_INSTALL_LIBDIR})
