add_library(fuzz_targets STATIC endpoint_targets.cpp message_targets.cpp checkpoint_targets.cpp coastal_targets.cpp
                                output_targets.cpp command_targets.cpp explain_targets.cpp file_targets.cpp)
set_target_properties(fuzz_targets PROPERTIES UNITY_BUILD ${REPRISE_UNITY_TESTS})
target_sources(fuzz_targets INTERFACE ../coastal/leak_suppressions.cpp)
target_include_directories(fuzz_targets PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fuzz_targets PUBLIC reprise_commands reprise_file_server coastal_mesh coastal_io)

reprise_add_test(fuzz_test SOURCES fuzz_test.cpp LIBRARIES fuzz_targets LABEL sanitize TIMEOUT 900 COST 110)

# Needs Clang. run-fuzzers.sh builds it.
if(CMAKE_CXX_FLAGS_SANITIZE MATCHES "fuzzer-no-link")
  add_executable(fuzzer libfuzzer_main.cpp)
  target_link_options(fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_libraries(fuzzer PRIVATE fuzz_targets)
endif()
