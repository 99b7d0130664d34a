add_executable(basin basin.f90)
target_link_libraries(basin PRIVATE reprise::reprise)
