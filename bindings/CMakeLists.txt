# The C and Fortran APIs are part of libreprise, so that one target serves all three languages.
function(add_bindings language)
  file(GLOB sources CONFIGURE_DEPENDS ${language}/*.cpp)
  if(NOT CMAKE_Fortran_COMPILER_ID STREQUAL GNU)
    list(FILTER sources EXCLUDE REGEX "/gfortran_[^/]*$")
  endif()
  add_library(reprise_${language}_bindings OBJECT ${sources})
  target_include_directories(reprise_${language}_bindings PRIVATE .)
  target_compile_options(reprise_${language}_bindings PRIVATE -fno-semantic-interposition)
  target_link_libraries(reprise_${language}_bindings PRIVATE reprise_dependencies)
  target_link_libraries(reprise PRIVATE reprise_${language}_bindings)
endfunction()

add_bindings(c)
if(NOT REPRISE_BUILD_FORTRAN)
  return()
endif()

add_bindings(fortran)
# ISO_Fortran_binding.h belongs to the Fortran compiler. A copy takes precedence over that of the C++ compiler.
execute_process(COMMAND ${CMAKE_Fortran_COMPILER} -print-file-name=include OUTPUT_VARIABLE fortran_include_directory
                OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
file(REAL_PATH ${CMAKE_Fortran_COMPILER} fortran_compiler)
cmake_path(GET fortran_compiler PARENT_PATH fortran_compiler_directory)
find_file(fortran_binding_header ISO_Fortran_binding.h REQUIRED NO_DEFAULT_PATH NO_CMAKE_FIND_ROOT_PATH
          PATHS ${fortran_include_directory} ${fortran_compiler_directory}/../include/flang)
configure_file(${fortran_binding_header} include/ISO_Fortran_binding.h COPYONLY)
target_include_directories(reprise_fortran_bindings SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/include)

# CMake recompiles the users of a changed module only if it is a source of the target that they link.
target_sources(reprise PRIVATE fortran/reprise.f90)
set_target_properties(reprise PROPERTIES Fortran_MODULE_DIRECTORY ${PROJECT_BINARY_DIR}/fortran LINKER_LANGUAGE CXX)
target_compile_options(reprise PRIVATE "$<$<COMPILE_LANG_AND_ID:Fortran,GNU>:-std=f2018;-frecursive>")
target_include_directories(reprise INTERFACE $<BUILD_INTERFACE:${PROJECT_BINARY_DIR}/fortran>)
# For users' Fortran code. Tasks run on several threads, so large local arrays must not be static. A launch is located
# by its return address, so the optimizer must not merge two calls into one, nor turn one into a jump.
set(reprise_fortran_options -frecursive -fno-crossjumping -fno-tree-tail-merge -fno-optimize-sibling-calls)
target_compile_options(reprise INTERFACE "$<$<COMPILE_LANG_AND_ID:Fortran,GNU>:${reprise_fortran_options}>")
if(CMAKE_Fortran_COMPILER_ID STREQUAL GNU)
  set(reprise_fortran_options ${reprise_fortran_options} PARENT_SCOPE)
endif()

# Each template yields an include file with one copy of its text for each intrinsic type.
set(fortran_types "real(c_float)" "real(c_double)" "complex(c_float)" "complex(c_double)" "integer(c_int8_t)"
    "integer(c_int16_t)" "integer(c_int32_t)" "integer(c_int64_t)" "integer(16)" "logical(1)" "logical(2)" "logical(4)"
    "logical(8)" "character(*, 1)" "character(*, 4)")
foreach(name typed_calls.inc typed_generics.inc)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS fortran/${name}.in)
  file(READ fortran/${name}.in template)
  set(text "")
  foreach(type IN LISTS fortran_types)
    string(REGEX REPLACE "[^a-z0-9]|c_" "" suffix "${type}")
    string(CONFIGURE "${text}${template}" text @ONLY)
  endforeach()
  file(CONFIGURE OUTPUT fortran/${name} CONTENT "${text}" @ONLY)
endforeach()

# See gfortran_arguments.hpp, and TextLengths in descriptor.hpp for the arguments that nobody passes.
set(launch_type "type(*)")
set(compiler_calls "include 'get_cached.inc'")
if(NOT CMAKE_Fortran_COMPILER_ID STREQUAL GNU)
  set(launch_suffix "bind(c, name='reprise_fortran_launch')")
  set(launch_declaration import)
else()
  string(REGEX MATCH "^[0-9]+" major_version ${CMAKE_Fortran_COMPILER_VERSION})
  target_compile_definitions(reprise_fortran_bindings PRIVATE REPRISE_GFORTRAN_VERSION=${major_version})
  set(launch_prefix module)
  if(major_version GREATER 12)
    set(launch_type "class(*)")
    set(compiler_interfaces "include 'get_cached_interface.inc'")
    set(compiler_calls "")
  else()
    set(unused_names "unused1, unused2, unused3, unused4, unused5, unused6, unused7, unused8, unused9")
    set(launch_last_arguments ", ${unused_names}")
    set(launch_declaration "character(*), intent(in), optional :: ${unused_names}")
  endif()
endif()
configure_file(fortran/launch_interface.inc.in fortran/launch_interface.inc @ONLY)
file(CONFIGURE OUTPUT fortran/compiler_interfaces.inc CONTENT "${compiler_interfaces}\n")
file(CONFIGURE OUTPUT fortran/compiler_calls.inc CONTENT "${compiler_calls}\n")
target_include_directories(reprise PRIVATE $<$<COMPILE_LANGUAGE:Fortran>:${CMAKE_CURRENT_BINARY_DIR}/fortran>)

# With Ninja, a changed include file does not recompile the module.
file(GLOB fortran_include_files CONFIGURE_DEPENDS fortran/*.inc fortran/*.inc.in)
set_source_files_properties(fortran/reprise.f90 TARGET_DIRECTORY reprise
                            PROPERTIES OBJECT_DEPENDS "${fortran_include_files}")
