add_executable(launch-cost main.cpp issue_in_c.c issue_in_fortran.f90)
target_link_libraries(launch-cost PRIVATE reprise)
