reprise_add_test(launch_test SOURCES test_cluster.cpp ssh_test.cpp slurm_test.cpp mpirun_test.cpp site_test.cpp
                 DEPENDS reprise_cli step_program reprise-bench output_program PROCESSORS 2)
