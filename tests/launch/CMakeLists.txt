reprise_add_test(launch_test SOURCES test_cluster.cpp ssh_test.cpp slurm_test.cpp mpirun_test.cpp site_test.cpp
                 DEPENDS reprise_cli step_program reprise-bench output_program)

find_package(MPI QUIET COMPONENTS C)
if(MPI_C_FOUND)
  add_executable(mpi_library_program mpi_library_program.c)
  target_link_libraries(mpi_library_program PRIVATE reprise::reprise MPI::MPI_C)
  set_target_properties(mpi_library_program PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  add_dependencies(launch_test mpi_library_program)
endif()
