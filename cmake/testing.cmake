include(GoogleTest)

# Builds one GoogleTest program and registers each of its cases with CTest.
# Cases with the label "sanitize" also run under the sanitizers. PROCESSORS is the number of cores that one case uses.
function(reprise_add_test name)
  cmake_parse_arguments(TEST "" "LABEL;TIMEOUT;PROCESSORS" "SOURCES;LIBRARIES;DEPENDS" ${ARGN})
  foreach(default "LABEL;default" "TIMEOUT;300" "PROCESSORS;1")
    list(POP_FRONT default key)
    if(NOT TEST_${key})
      set(TEST_${key} ${default})
    endif()
  endforeach()
  add_executable(${name} ${TEST_SOURCES})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${name} PRIVATE REPRISE_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}"
                                             REPRISE_BINARY_DIRECTORY="${PROJECT_BINARY_DIR}")
  target_link_libraries(${name} PRIVATE reprise_internal GTest::gmock GTest::gtest_main ${TEST_LIBRARIES})
  if(TEST_DEPENDS)
    add_dependencies(${name} ${TEST_DEPENDS})
  endif()
  if(NOT TARGET ${TEST_LABEL}_tests)
    add_custom_target(${TEST_LABEL}_tests)
  endif()
  add_dependencies(${TEST_LABEL}_tests ${name})
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES
                       PROPERTIES LABELS ${TEST_LABEL} TIMEOUT ${TEST_TIMEOUT} PROCESSORS ${TEST_PROCESSORS})
endfunction()
