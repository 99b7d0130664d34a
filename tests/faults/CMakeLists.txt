add_executable(standby_program standby_program.cpp)
target_link_libraries(standby_program PRIVATE reprise::reprise)
set_target_properties(standby_program PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)

reprise_add_test(fault_test SOURCES fault_run.cpp local_run_test.cpp machine_test.cpp campaign_test.cpp standby_test.cpp
                 membership_test.cpp
                 DEPENDS reprise_cli step_program standby_program reprise-bench coastal PROCESSORS 2 TIMEOUT 600)

add_custom_target(fault_campaign
                  COMMAND ${CMAKE_COMMAND} -E env REPRISE_FAULT_COUNT=200 $<TARGET_FILE:fault_test>
                          --gtest_filter=*Campaign*
                  DEPENDS fault_test USES_TERMINAL)
reprise_add_test(step_program_test SOURCES step_program_test.cpp DEPENDS step_program)
