if(REPRISE_SANITIZERS)
  return()
endif()

set(prefix ${CMAKE_CURRENT_BINARY_DIR}/prefix)
add_test(NAME Bugs.Install COMMAND ${CMAKE_COMMAND} --install ${PROJECT_BINARY_DIR} --prefix ${prefix})
set_tests_properties(Bugs.Install PROPERTIES FIXTURES_SETUP bug_installation LABELS bugs)

file(GLOB scripts CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/cases cases/*/case.*)
foreach(script ${scripts})
  cmake_path(GET script PARENT_PATH name)
  add_test(NAME Bugs.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check.py ${prefix} ${name})
  set_tests_properties(Bugs.${name} PROPERTIES FIXTURES_REQUIRED bug_installation LABELS bugs PROCESSORS 4 TIMEOUT 300
                                               SKIP_RETURN_CODE 77)
endforeach()
