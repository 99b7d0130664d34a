add_library(runtime_test_harness STATIC harness.cpp memory_checkpoints.cpp script_generator.cpp script_runner.cpp)
target_include_directories(runtime_test_harness PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(runtime_test_harness PUBLIC reprise reprise_internal GTest::gmock)

foreach(name semantics min_max migration misuse predicate tracing divergence random_program resume output messaging)
  reprise_add_test(runtime_${name}_test SOURCES ${name}_test.cpp LIBRARIES runtime_test_harness LABEL sanitize)
endforeach()
set_source_files_properties(min_max_test.cpp PROPERTIES COMPILE_OPTIONS -ffast-math)
# These measure resident memory, which the sanitizers distort.
reprise_add_test(runtime_long_stream_test SOURCES long_stream_test.cpp LIBRARIES runtime_test_harness PROCESSORS 2)
