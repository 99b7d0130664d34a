add_executable(overrun_in_c overrun.c)
add_executable(overrun_in_fortran overrun.f90)
add_executable(unusual_names unusual_names.cpp)
add_executable(blow_up blow_up.cpp)
add_executable(progress_in_c progress.c)
add_executable(progress_in_fortran progress.f90)
foreach(program overrun_in_c overrun_in_fortran unusual_names blow_up progress_in_c progress_in_fortran)
  target_link_libraries(${program} PRIVATE reprise::reprise)
  target_compile_options(${program} PRIVATE -g)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
endforeach()

foreach(name stream profile checked checked_grid wait_time scan_state)
  reprise_add_test(explain_${name}_test SOURCES ${name}_test.cpp LIBRARIES runtime_test_harness reprise_explain LABEL sanitize
                   GROUP explain_tests)
endforeach()
reprise_add_test(explain_command_test SOURCES command_test.cpp PROCESSORS 2
                 DEPENDS reprise_cli coastal reprise-bench overrun_in_c overrun_in_fortran unusual_names
                 GROUP explain_command_tests)
reprise_add_test(explain_watch_test SOURCES finite_check_test.cpp progress_test.cpp LIBRARIES reprise_commands PROCESSORS 2
                 DEPENDS reprise_cli coastal reprise-bench blow_up progress_in_c progress_in_fortran
                 GROUP explain_command_tests)
