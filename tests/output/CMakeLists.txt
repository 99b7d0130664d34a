add_executable(store_program store_program.cpp)
target_link_libraries(store_program PRIVATE reprise::reprise)
add_library(file_error_preload MODULE file_error_preload.cpp)
set_target_properties(store_program file_error_preload PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
reprise_add_test(file_error_test SOURCES file_error_test.cpp
                 DEPENDS reprise_cli reprise-bench store_program file_error_preload)

foreach(program output_program overwriting_program)
  add_executable(${program} ${program}.cpp)
  target_link_libraries(${program} PRIVATE reprise::reprise)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
endforeach()
reprise_add_test(output_command_test SOURCES output_command_test.cpp ${PROJECT_SOURCE_DIR}/src/cli/port_reservation.cpp
                 DEPENDS reprise_cli output_program overwriting_program action_program PROCESSORS 2)
reprise_add_test(field_store_test SOURCES field_store_test.cpp LIBRARIES runtime_test_harness LABEL sanitize)
reprise_add_test(kept_outputs_test SOURCES kept_outputs_test.cpp DEPENDS reprise_cli action_program
                 LABEL sanitize PROCESSORS 2)
reprise_add_test(output_catalog_test SOURCES output_catalog_test.cpp LABEL sanitize)
