add_library(runtime_test_harness STATIC chain_program.cpp harness.cpp memory_checkpoints.cpp script_generator.cpp script_runner.cpp)
set_target_properties(runtime_test_harness PROPERTIES UNITY_BUILD ${REPRISE_UNITY_TESTS})
target_include_directories(runtime_test_harness PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(runtime_test_harness PUBLIC reprise reprise_internal GTest::gmock)

foreach(name semantics exact_value ghost_cell declaration index_set misuse predicate history stream_shape divergence output messaging boundary
             checkpoint_delay large_value)
  reprise_add_test(runtime_${name}_test SOURCES ${name}_test.cpp LIBRARIES runtime_test_harness LABEL sanitize
                   GROUP runtime_tests)
endforeach()
if(TARGET runtime_tests)
  set_target_properties(runtime_tests PROPERTIES UNITY_BUILD_BATCH_SIZE 8)  # A larger batch would delay the tests.
endif()
foreach(name random_program random_chain random_combination tracing resume migration write_version)
  reprise_add_test(runtime_${name}_test SOURCES ${name}_test.cpp LIBRARIES runtime_test_harness LABEL sanitize COST 50
                   GROUP runtime_random_tests)
endforeach()
reprise_add_test(runtime_min_max_test SOURCES min_max_test.cpp LIBRARIES runtime_test_harness LABEL sanitize)
set_source_files_properties(min_max_test.cpp PROPERTIES COMPILE_OPTIONS -ffast-math)
# These measure resident memory, which the sanitizers distort.
reprise_add_test(runtime_long_stream_test SOURCES long_stream_test.cpp LIBRARIES runtime_test_harness
                 PROCESSORS 2 COST 30)
add_executable(combination_program combination_program.cpp)  # For run_combinations.py.
target_link_libraries(combination_program PRIVATE runtime_test_harness)
set_target_properties(combination_program PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
add_executable(memory_program memory_program.cpp)
target_link_libraries(memory_program PRIVATE reprise::reprise)
set_target_properties(memory_program PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
reprise_add_test(runtime_memory_test SOURCES memory_test.cpp DEPENDS reprise_cli memory_program PROCESSORS 2)
