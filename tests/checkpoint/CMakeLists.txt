reprise_add_test(checkpoint_test
                 SOURCES model_program.cpp simulated_run.cpp fault_test.cpp format_test.cpp retention_test.cpp output_test.cpp save_test.cpp
                         followed_checkpoint_test.cpp kept_checkpoint_test.cpp storage_channel_test.cpp spool_test.cpp
                         replica_placement_test.cpp
                 LIBRARIES reprise_simulator COST 25)
reprise_add_test(checkpoint_system_test SOURCES model_program.cpp client_test.cpp local_outputs_test.cpp LABEL sanitize)

foreach(program compatibility_program history_program)
  add_executable(${program} ${program}.cpp)
  target_link_libraries(${program} PRIVATE reprise::reprise)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
endforeach()
reprise_add_test(history_test SOURCES history_test.cpp DEPENDS reprise_cli history_program PROCESSORS 2)
reprise_add_test(resume_command_test SOURCES resume_command_test.cpp LIBRARIES reprise_cluster
                 DEPENDS reprise_cli coastal reprise-bench compatibility_program PROCESSORS 4)
