reprise_add_test(run_choice_test SOURCES run_choice_test.cpp LIBRARIES reprise_cluster LABEL sanitize)
reprise_add_test(record_size_test SOURCES record_size_test.cpp LIBRARIES reprise_cluster GROUP operator_tests)
reprise_add_test(operator_test SOURCES commit_record_test.cpp run_identity_test.cpp sbatch_test.cpp
                 directory_lock_test.cpp DEPENDS reprise_cli case_program_cpp step_program GROUP operator_tests)
