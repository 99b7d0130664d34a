add_executable(process_program process_program.cpp)
target_link_libraries(process_program PRIVATE reprise::reprise)
set_target_properties(process_program PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)

reprise_add_test(process_test SOURCES process_test.cpp DEPENDS reprise_cli process_program)
