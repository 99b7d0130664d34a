find_package(Python REQUIRED COMPONENTS Interpreter)

# The recorder sees only the public headers.
add_executable(promise_recorder recorder.cpp launch_table.cpp)
set_target_properties(promise_recorder PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
target_link_libraries(promise_recorder PRIVATE reprise::reprise nlohmann_json::nlohmann_json)

add_executable(file_program file_program.cpp)
set_target_properties(file_program PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
target_link_libraries(file_program PRIVATE reprise::reprise)

set(python ${Python_EXECUTABLE} -B)
set(drive_faults ${python} ${CMAKE_CURRENT_SOURCE_DIR}/drive_faults.py --build-directory ${PROJECT_BINARY_DIR})
reprise_add_command_test(Promises.CheckerRejectsCorruptedRecords
                         ${python} ${CMAKE_CURRENT_SOURCE_DIR}/checker_test.py ${PROJECT_BINARY_DIR})
reprise_add_command_test(Promises.HoldUnderTheLauncher ${drive_faults} --mode launcher --workers 2 --loop-state)
reprise_add_command_test(Promises.HoldOnSeparateNetworks ${drive_faults} --mode machines)
reprise_add_command_test(Promises.HoldBehindAPipelineUnderTheLauncher ${drive_faults} --wrapper-script --seed 11)
reprise_add_command_test(Promises.HoldBehindAPipelineOnSeparateNetworks
                         ${drive_faults} --wrapper-script --mode machines --standby follower --seed 12)
set(drive_grid_faults ${drive_faults} --mode machines --grid --standby follower --output-location)
reprise_add_command_test(Promises.HoldWithMigrationAndSharedOutput ${drive_grid_faults} shared --nodes 3 --seed 5)
reprise_add_command_test(Promises.HoldWithMigrationAndCoordinatorOutput
                         ${drive_grid_faults} coordinator --nodes 4 --seed 6 --loop-state)
reprise_add_command_test(Promises.HoldWithMigrationAndLocalOutput ${drive_grid_faults} local --seed 7 --loop-state)
reprise_add_command_test(Promises.HoldWithDemotionsAndUnwrittenTiles
                         ${drive_faults} --grid --large-field --standby follower --nodes 4 --workers 2 --seed 9)

set(drive_membership ${python} ${CMAKE_CURRENT_SOURCE_DIR}/drive_membership.py --build-directory ${PROJECT_BINARY_DIR}
                     --seconds 30)
reprise_add_command_test(Promises.HoldThroughJoinsAndDrains ${drive_membership} --seed 1
                         --faults join_machines drain_machines terminate_machines fail_during_drain)
reprise_add_command_test(Promises.HoldThroughLossesOfMachines ${drive_membership} --seed 7
                         --faults lose_claimed_machines lose_machines_in_turn return_removed_machines)
reprise_add_command_test(Promises.HoldThroughOutages ${drive_membership} --seed 46
                         --faults drain_machines crash_all_machines terminate_most_machines)

set(drive_sequences ${python} ${CMAKE_CURRENT_SOURCE_DIR}/drive_sequences.py --build-directory ${PROJECT_BINARY_DIR}
                    --faults-per-job 1)
reprise_add_command_test(Promises.HoldThroughADrainInAnExtension ${drive_sequences} --seed 1 --jobs extension
                         --faults degrade_link_briefly drain_coordinator --without history-renames)
reprise_add_command_test(Promises.HoldThroughCollectionsAndAHotStart ${drive_sequences} --seed 2 --jobs hot_start
                         --faults collect_during_stop drain_coordinator --without history-renames)
reprise_add_command_test(Promises.HoldThroughJobsUnderTheLauncher ${drive_sequences} --mode launcher --seed 16
                         --jobs extension branch hot_start
                         --faults stop_and_resume resize_run kill_and_resume kill_agent)

set(compare_runs ${python} ${CMAKE_CURRENT_SOURCE_DIR}/comparison_test.py ${PROJECT_BINARY_DIR})
reprise_add_command_test(Promises.HoldForHotStarts ${compare_runs} -k hot_start)
foreach(name OnSharedFiles OnSeparateDisks WithFormerCoordinators WithTheRunDirectoryElsewhere ForFortranFiles)
  string(REGEX REPLACE "(.)([A-Z])" "\\1_\\2" pattern ${name})
  string(TOLOWER ${pattern} pattern)
  reprise_add_command_test(Promises.HoldOutsideTasks${name} ${python} ${CMAKE_CURRENT_SOURCE_DIR}/outside_tasks_test.py
                           ${PROJECT_BINARY_DIR} --verbose -k ${pattern})
  set_tests_properties(Promises.HoldOutsideTasks${name} PROPERTIES SKIP_REGULAR_EXPRESSION "\nOK \\(skipped=")
endforeach()
if(TARGET reprise_python)
  reprise_add_command_test(Promises.HoldForPython ${compare_runs} -k python)
  set_property(TEST Promises.HoldForPython PROPERTY ENVIRONMENT REPRISE_PYTHON=${Python_EXECUTABLE}
               PYTHONPATH=$<TARGET_FILE_DIR:reprise_python_module>/..)
endif()
get_property(promise_tests DIRECTORY PROPERTY TESTS)
set_tests_properties(${promise_tests} PROPERTIES LABELS default TIMEOUT 600 COST 60)

add_custom_target(promise_campaign
                  COMMAND ${drive_faults} --mode machines --nodes 8 --spares 1 --rounds 5 --seed 2 --loop-state
                  COMMAND ${drive_faults} --mode machines --nodes 5 --rounds 5 --seed 3 --workers 3
                  COMMAND ${drive_faults} --mode launcher --nodes 8 --rounds 5 --seed 4
                  COMMAND ${drive_grid_faults} shared --nodes 3 --seed 5 --random-demotions
                  COMMAND ${drive_grid_faults} local --nodes 8 --rounds 5 --seed 8 --loop-state
                  COMMAND ${drive_grid_faults} auto --nodes 7 --spares 2 --rounds 5 --seed 10 --large-field
                  DEPENDS promise_recorder reprise_cli USES_TERMINAL)
