add_executable(task_fault_program task_fault_program.cpp)
target_link_libraries(task_fault_program PRIVATE reprise::reprise)
add_executable(point_fault_program point_fault_program.f90)
target_link_libraries(point_fault_program PRIVATE reprise::reprise)
set_target_properties(task_fault_program point_fault_program PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)

reprise_add_test(task_fault_test SOURCES task_fault_test.cpp DEPENDS reprise_cli task_fault_program point_fault_program
                 GROUP task_tests)
reprise_add_test(task_watchdog_test SOURCES task_watchdog_test.cpp GROUP task_tests)
reprise_add_test(execution_test SOURCES float_environment_test.cpp transfer_test.cpp reduction_pattern_test.cpp
                 halo_buffer_test.cpp
                 LIBRARIES runtime_test_harness LABEL sanitize GROUP execution_tests)
reprise_add_test(compiled_schedule_test SOURCES compiled_schedule_test.cpp schedule_selector_test.cpp cpu_spreader_test.cpp
                 coherence_test.cpp
                 spin_policy_test.cpp serial_policy_test.cpp
                 LIBRARIES runtime_test_harness LABEL sanitize GROUP execution_tests)
