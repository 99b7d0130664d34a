find_package(Python3 REQUIRED COMPONENTS Interpreter)

# The recorder sees only the public headers.
add_executable(promise_recorder recorder.cpp launch_table.cpp)
set_target_properties(promise_recorder PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
target_link_libraries(promise_recorder PRIVATE reprise::reprise nlohmann_json::nlohmann_json)

set(python ${Python3_EXECUTABLE} -B)
set(drive_faults ${python} ${CMAKE_CURRENT_SOURCE_DIR}/drive_faults.py --build-directory ${PROJECT_BINARY_DIR})
add_test(NAME Promises.CheckerRejectsCorruptedRecords
         COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/checker_test.py ${PROJECT_BINARY_DIR})
add_test(NAME Promises.HoldUnderTheLauncher COMMAND ${drive_faults} --mode launcher --workers 2 --loop-state)
add_test(NAME Promises.HoldOnSeparateNetworks COMMAND ${drive_faults} --mode machines)
set_tests_properties(Promises.CheckerRejectsCorruptedRecords Promises.HoldUnderTheLauncher
                     Promises.HoldOnSeparateNetworks PROPERTIES LABELS default TIMEOUT 600 SKIP_RETURN_CODE 77)

add_custom_target(promise_campaign
                  COMMAND ${drive_faults} --mode machines --nodes 8 --spares 1 --rounds 5 --seed 2 --loop-state
                  COMMAND ${drive_faults} --mode machines --nodes 5 --rounds 5 --seed 3 --workers 3
                  COMMAND ${drive_faults} --mode launcher --nodes 8 --rounds 5 --seed 4
                  DEPENDS promise_recorder reprise_cli USES_TERMINAL)
