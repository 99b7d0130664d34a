add_executable(action_program action_program.cpp)
target_link_libraries(action_program PRIVATE reprise::reprise)
set_target_properties(action_program PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
reprise_add_test(files_test SOURCES files_test.cpp DEPENDS reprise_cli action_program LABEL sanitize PROCESSORS 2)
