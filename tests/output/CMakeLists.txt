add_executable(output_program output_program.cpp)
target_link_libraries(output_program PRIVATE reprise::reprise)
set_target_properties(output_program PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
reprise_add_test(output_command_test SOURCES output_command_test.cpp ${PROJECT_SOURCE_DIR}/src/cli/port_reservation.cpp
                 DEPENDS reprise_cli output_program PROCESSORS 2)
reprise_add_test(field_store_test SOURCES field_store_test.cpp LIBRARIES runtime_test_harness LABEL sanitize)
