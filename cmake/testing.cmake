include(GoogleTest)

# Halves the time to build all tests, but a rebuild of one takes longer. `make test` turns it on. See journal/ci-duration.md.
option(REPRISE_UNITY_TESTS "Compile several test sources as one translation unit" OFF)

# Every test runs through this program.
add_executable(isolate_test ${PROJECT_SOURCE_DIR}/tests/support/isolate_test.cpp)
set_target_properties(isolate_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
target_include_directories(isolate_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_options(isolate_test PRIVATE -fno-sanitize=all)
target_link_options(isolate_test PRIVATE -fno-sanitize=all)
set(reprise_test_launcher ${PROJECT_BINARY_DIR}/test-bin/isolate_test)

# Registers the command in the further arguments as one test. Its exit status 77 means that it was skipped.
function(reprise_add_command_test name)
  add_test(NAME ${name} COMMAND ${reprise_test_launcher} ${ARGN})
  set_tests_properties(${name} PROPERTIES SKIP_RETURN_CODE 77)
endfunction()

function(reprise_add_test_program name label properties)
  add_executable(${name})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin
                        CROSSCOMPILING_EMULATOR ${reprise_test_launcher} REPRISE_TEST_PROPERTIES "${properties}"
                        UNITY_BUILD ${REPRISE_UNITY_TESTS} UNITY_BUILD_BATCH_SIZE 12)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${name} PRIVATE REPRISE_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}"
                                             REPRISE_BINARY_DIRECTORY="${PROJECT_BINARY_DIR}")
  target_link_libraries(${name} PRIVATE reprise_internal GTest::gmock GTest::gtest_main)
  if(NOT TARGET ${label}_tests)
    add_custom_target(${label}_tests)
  endif()
  add_dependencies(${label}_tests ${name})
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES PROPERTIES ${properties})
endfunction()

# Builds one GoogleTest program and registers each of its cases with CTest.
# Cases with the label "sanitize" also run under the sanitizers. PROCESSORS is the number of cores that one case uses.
# COST is the duration of its longest case in seconds, if that is over 20: CTest starts those first.
# With REPRISE_UNITY_TESTS, the calls with an equal GROUP build one program of that name, and need equal properties.
function(reprise_add_test name)
  cmake_parse_arguments(TEST "" "LABEL;TIMEOUT;PROCESSORS;COST;GROUP" "SOURCES;LIBRARIES;DEPENDS" ${ARGN})
  foreach(default "LABEL;default" "TIMEOUT;300" "PROCESSORS;1" "COST;0")
    list(POP_FRONT default key)
    if(NOT TEST_${key})
      set(TEST_${key} ${default})
    endif()
  endforeach()
  set(properties LABELS ${TEST_LABEL} TIMEOUT ${TEST_TIMEOUT} PROCESSORS ${TEST_PROCESSORS} COST ${TEST_COST})
  if(REPRISE_UNITY_TESTS AND TEST_GROUP)
    set(name ${TEST_GROUP})
  endif()
  if(NOT TARGET ${name})
    reprise_add_test_program(${name} ${TEST_LABEL} "${properties}")
  endif()
  get_target_property(group_properties ${name} REPRISE_TEST_PROPERTIES)
  if(NOT properties STREQUAL group_properties)
    message(FATAL_ERROR "${ARGV0} has the properties ${properties}, but the group ${name} has ${group_properties}")
  endif()
  target_sources(${name} PRIVATE ${TEST_SOURCES})
  target_link_libraries(${name} PRIVATE ${TEST_LIBRARIES})
  add_dependencies(${name} isolate_test ${TEST_DEPENDS})
  # Halves the compile time. The tests that run tasks in their own process instantiate the public templates as users do.
  if(NOT runtime_test_harness IN_LIST TEST_LIBRARIES)
    target_compile_options(${name} PRIVATE -Og)
  endif()
endfunction()
