add_executable(fortran_program fortran_tasks.f90 fortran_program.f90)
add_executable(c_program c_program.c)
foreach(program fortran_program c_program)
  target_link_libraries(${program} PRIVATE reprise::reprise)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
endforeach()
# Its module re-exports the module reprise, and CMake does not track that dependency through libreprise.
file(GLOB fortran_module_sources ${PROJECT_SOURCE_DIR}/bindings/fortran/*.f90 ${PROJECT_SOURCE_DIR}/bindings/fortran/*.inc*)
set_source_files_properties(fortran_tasks.f90 PROPERTIES OBJECT_DEPENDS "${fortran_module_sources}")
target_compile_options(fortran_program PRIVATE -g -std=f2018)
target_compile_options(c_program PRIVATE -std=c11 -Wpedantic)

reprise_add_test(bindings_test SOURCES bindings_test.cpp LIBRARIES reprise_c_bindings
                 DEPENDS reprise_cli fortran_program c_program mixed PROCESSORS 2)

foreach(extension c f90)
  add_executable(predicate_program_${extension} predicate_program.${extension})
  target_link_libraries(predicate_program_${extension} PRIVATE reprise::reprise)
  set_target_properties(predicate_program_${extension} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
endforeach()
reprise_add_test(bindings_predicate_test SOURCES predicate_test.cpp
                 DEPENDS reprise_cli predicate_program_c predicate_program_f90 GROUP bindings_program_tests)

foreach(source grid_program.c grid_program.f90 strip_program.c strip_program.f90)
  string(REPLACE . _ program ${source})
  add_executable(${program} ${source})
  target_link_libraries(${program} PRIVATE reprise::reprise)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
endforeach()
reprise_add_test(bindings_grid_test SOURCES grid_test.cpp
                 DEPENDS reprise_cli grid_program_c grid_program_f90 strip_program_c strip_program_f90
                 GROUP bindings_program_tests)

add_executable(array_program array_program.f90)
target_link_libraries(array_program PRIVATE reprise::reprise)
set_target_properties(array_program PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
set_source_files_properties(array_program.f90 PROPERTIES OBJECT_DEPENDS "${fortran_module_sources}")
reprise_add_test(bindings_array_test SOURCES array_test.cpp DEPENDS reprise_cli array_program)
string(REGEX MATCH "^[0-9]+" major_version ${CMAKE_Fortran_COMPILER_VERSION})
target_compile_definitions(bindings_array_test PRIVATE
                           REPRISE_GFORTRAN_VERSION=$<IF:$<STREQUAL:${CMAKE_Fortran_COMPILER_ID},GNU>,${major_version},0>)
