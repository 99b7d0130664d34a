add_executable(appending_program appending_program.cpp)
target_link_libraries(appending_program PRIVATE reprise::reprise)
set_target_properties(appending_program PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
reprise_add_test(history_store_test SOURCES history_store_test.cpp cf_time_test.cpp grid_chunk_test.cpp
                 LIBRARIES reprise_simulator)
reprise_add_test(append_command_test SOURCES append_command_test.cpp ${PROJECT_SOURCE_DIR}/src/cli/port_reservation.cpp
                 DEPENDS reprise_cli appending_program LABEL sanitize PROCESSORS 2)
reprise_add_test(coastal_history_test SOURCES coastal_history_test.cpp ${PROJECT_SOURCE_DIR}/src/cli/port_reservation.cpp
                 DEPENDS reprise_cli coastal PROCESSORS 4)
