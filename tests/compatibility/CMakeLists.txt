foreach(extension cpp c f90)
  add_executable(ring_program_${extension} ring_program.${extension})
  target_link_libraries(ring_program_${extension} PRIVATE reprise::reprise)
  set_target_properties(ring_program_${extension} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
endforeach()
reprise_add_test(compatibility_test SOURCES compatibility_test.cpp PROCESSORS 2
                 DEPENDS reprise_cli ring_program_cpp ring_program_c ring_program_f90)
