add_executable(history history.f90 history_file.f90)
target_link_libraries(history PRIVATE reprise::reprise PkgConfig::netcdf)
