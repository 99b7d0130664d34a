# The C and Fortran APIs are part of libreprise, so that one target serves all three languages.
pkg_check_modules(libdw REQUIRED IMPORTED_TARGET libdw)

add_library(reprise_bindings OBJECT
  c/call_site.cpp c/data.cpp c/futures.cpp c/launch.cpp c/shared_runtime.cpp c/task.cpp c/values.cpp
  fortran/descriptor.cpp fortran/entry_points.cpp fortran/launch.cpp)
target_include_directories(reprise_bindings PRIVATE . ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(reprise_bindings PRIVATE reprise_internal PkgConfig::libdw)
# ISO_Fortran_binding.h belongs to the Fortran compiler.
execute_process(COMMAND ${CMAKE_Fortran_COMPILER} -print-file-name=include OUTPUT_VARIABLE fortran_include_directory
                OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
target_compile_options(reprise_bindings PRIVATE -fno-semantic-interposition -idirafter ${fortran_include_directory})

add_library(reprise_fortran_module OBJECT fortran/reprise.f90)
set_target_properties(reprise_fortran_module PROPERTIES Fortran_MODULE_DIRECTORY ${PROJECT_BINARY_DIR}/fortran)
target_compile_options(reprise_fortran_module PRIVATE -std=f2018 -frecursive)

target_link_libraries(reprise PRIVATE reprise_bindings reprise_fortran_module PkgConfig::libdw)
target_include_directories(reprise INTERFACE $<BUILD_INTERFACE:${PROJECT_BINARY_DIR}/fortran>)
# For users' Fortran code. Tasks run on several threads, so large local arrays must not be static. A launch is located
# by its return address, so the optimizer must not merge two calls into one.
set(reprise_fortran_options -frecursive -fno-crossjumping -fno-tree-tail-merge)
target_compile_options(reprise INTERFACE "$<$<COMPILE_LANG_AND_ID:Fortran,GNU>:${reprise_fortran_options}>")
set(reprise_fortran_options ${reprise_fortran_options} PARENT_SCOPE)

# With Ninja, a changed include file does not recompile the module.
file(GLOB fortran_include_files CONFIGURE_DEPENDS fortran/*.inc)
set_source_files_properties(fortran/reprise.f90 PROPERTIES OBJECT_DEPENDS "${fortran_include_files}")
