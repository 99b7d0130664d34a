reprise_add_test(benchmark_support_test SOURCES support_test.cpp LIBRARIES bench_common bench_grid)
reprise_add_test(benchmark_workload_test SOURCES workload_test.cpp DEPENDS reprise-bench reprise-bench-mpi reprise_cli
                 PROCESSORS 3 GROUP benchmark_command_tests)
reprise_add_test(benchmark_ocean_test SOURCES ocean_test.cpp DEPENDS ocean ocean-mpi reprise_cli PROCESSORS 3
                 GROUP benchmark_command_tests)
