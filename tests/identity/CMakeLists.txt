# Two builds of one program, of its library and of its plugin, in test-bin/identity-1 and test-bin/identity-2.
foreach(increment 1 2)
  add_library(identity_library_${increment} SHARED increment_library.cpp)
  add_library(identity_plugin_${increment} MODULE increment_library.cpp)
  add_executable(identity_program_${increment} identity_program.cpp)
  target_link_libraries(identity_program_${increment} PRIVATE reprise::reprise identity_library_${increment} ${CMAKE_DL_LIBS})
  foreach(name library plugin program)
    set(directory ${PROJECT_BINARY_DIR}/test-bin/identity-${increment})
    target_compile_definitions(identity_${name}_${increment} PRIVATE INCREMENT=${increment})
    set_target_properties(identity_${name}_${increment} PROPERTIES OUTPUT_NAME ${name}
                          RUNTIME_OUTPUT_DIRECTORY ${directory} LIBRARY_OUTPUT_DIRECTORY ${directory}
                          BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH "$ORIGIN;${CMAKE_LIBRARY_OUTPUT_DIRECTORY}")
    list(APPEND identity_targets identity_${name}_${increment})
  endforeach()
endforeach()
reprise_add_test(identity_test SOURCES identity_test.cpp DEPENDS reprise_cli ${identity_targets} PROCESSORS 2)
reprise_add_test(loaded_code_test SOURCES loaded_code_test.cpp LIBRARIES ${CMAKE_DL_LIBS} DEPENDS identity_plugin_1)
