# Four shared libraries in three languages. -g gives Fortran launches their source lines in `reprise explain`.
foreach(source light.c plankton.f90 transport.cpp biomass.cpp)
  cmake_path(GET source STEM name)
  add_library(mixed_${name} SHARED ${source})
  target_link_libraries(mixed_${name} PUBLIC reprise::reprise)
  list(APPEND libraries mixed_${name})
endforeach()
target_compile_options(mixed_plankton PRIVATE -g)
target_link_libraries(mixed_light PRIVATE m)

add_executable(mixed main.cpp)
target_link_libraries(mixed PRIVATE ${libraries})
