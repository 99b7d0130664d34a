add_executable(step_program step_program.cpp)
target_link_libraries(step_program PRIVATE reprise::reprise)
set_target_properties(step_program PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)

reprise_add_test(cluster_logic_test SOURCES epoch_plan_test.cpp output_tracker_test.cpp state_file_test.cpp
                 slow_worker_test.cpp LIBRARIES reprise_cluster LABEL sanitize)
reprise_add_test(etcd_test SOURCES etcd_test.cpp LIBRARIES reprise_cluster_system)
reprise_add_test(command_test SOURCES command_test.cpp DEPENDS reprise_cli step_program PROCESSORS 2)
