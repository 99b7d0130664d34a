if(REPRISE_SANITIZERS)
  return()
endif()

set(prefix ${CMAKE_CURRENT_BINARY_DIR}/prefix)
reprise_add_command_test(Bugs.Install sh -c [[rm -rf "$2" && "$0" --install "$1" --prefix "$2"]]
                         ${CMAKE_COMMAND} ${PROJECT_BINARY_DIR} ${prefix})
set_tests_properties(Bugs.Install PROPERTIES FIXTURES_SETUP bug_installation LABELS bugs)

file(GLOB scripts CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/cases cases/*/case.*)
# These compare rates or times, so they need an idle machine. `make test-timed` runs them.
file(STRINGS timed-cases.txt timed_patterns)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS timed-cases.txt)
list(TRANSFORM timed_patterns REPLACE "[*]" ".*")
list(JOIN timed_patterns | timed_regex)
list(FILTER scripts EXCLUDE REGEX "^(${timed_regex})/")
foreach(script ${scripts})
  cmake_path(GET script PARENT_PATH name)
  reprise_add_command_test(Bugs.${name} ${CMAKE_CURRENT_SOURCE_DIR}/check.py ${prefix} ${name}
                           --program-cache ${prefix}/programs)
  set_tests_properties(Bugs.${name} PROPERTIES FIXTURES_REQUIRED bug_installation LABELS bugs TIMEOUT 300)
endforeach()
