reprise_add_test(checkpoint_test
                 SOURCES model_program.cpp simulated_run.cpp fault_test.cpp format_test.cpp output_test.cpp save_test.cpp
                 LIBRARIES reprise_simulator)
reprise_add_test(checkpoint_system_test SOURCES model_program.cpp client_test.cpp local_outputs_test.cpp LABEL sanitize)
reprise_add_test(resume_command_test SOURCES resume_command_test.cpp DEPENDS reprise_cli coastal reprise-bench
                 PROCESSORS 4)
