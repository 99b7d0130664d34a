foreach(program action_program launch_context_program)
  add_executable(${program} ${program}.cpp)
  target_link_libraries(${program} PRIVATE reprise::reprise)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
endforeach()
reprise_add_test(files_test SOURCES existing_files_test.cpp files_test.cpp repeated_setup_test.cpp separate_disks_test.cpp
                 epoch_tree_test.cpp launch_context_test.cpp namespace_test.cpp output_order_test.cpp path_history_test.cpp
                 version_journal_test.cpp
                 ${PROJECT_SOURCE_DIR}/src/cli/port_reservation.cpp
                 DEPENDS reprise_cli action_program launch_context_program LABEL sanitize PROCESSORS 2 COST 35)
target_link_libraries(files_test PRIVATE reprise_file_server)

add_executable(loop_program loop_program.cpp)
target_link_libraries(loop_program PRIVATE reprise::reprise)
set_target_properties(loop_program PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
reprise_add_test(loop_state_test SOURCES loop_state_test.cpp DEPENDS reprise_cli loop_program LABEL sanitize PROCESSORS 2)
