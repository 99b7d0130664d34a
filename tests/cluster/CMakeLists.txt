foreach(program step_program counter_program)
  add_executable(${program} ${program}.cpp)
  target_link_libraries(${program} PRIVATE reprise::reprise)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
endforeach()

reprise_add_test(cluster_logic_test SOURCES culprits_test.cpp epoch_plan_test.cpp fast_recovery_test.cpp
                 output_tracker_test.cpp state_file_test.cpp
                 failure_domains_test.cpp spare_admission_test.cpp standby_pool_test.cpp succession_test.cpp
                 LIBRARIES reprise_cluster LABEL sanitize GROUP cluster_logic_tests)
reprise_add_test(output_branch_test SOURCES batch_job_test.cpp output_branch_test.cpp LIBRARIES reprise_commands
                 GROUP cluster_library_tests)
reprise_add_test(epoch_search_test SOURCES epoch_member_test.cpp epoch_search_test.cpp peers_test.cpp
                 LIBRARIES reprise_cluster reprise_simulator GROUP cluster_library_tests)
reprise_add_test(etcd_test SOURCES etcd_test.cpp LIBRARIES reprise_cluster_system GROUP cluster_library_tests)
reprise_add_test(command_test SOURCES command_test.cpp standard_output_test.cpp
                 DEPENDS reprise_cli step_program counter_program GROUP cluster_command_tests)
reprise_add_test(wrapper_script_test SOURCES wrapper_script_test.cpp DEPENDS reprise_cli step_program
                 GROUP cluster_command_tests)
reprise_add_test(resized_tile_map_test SOURCES resized_tile_map_test.cpp LABEL sanitize GROUP cluster_logic_tests)
