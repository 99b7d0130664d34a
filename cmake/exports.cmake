# Makes libreprise export only the C API, the Fortran module, and the classes and functions of the public C++ headers.
# clang-format starts their declarations in the first column.
file(GLOB_RECURSE public_headers CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/include/*.hpp)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${public_headers})
set(exported_patterns "reprise::create_process_context*") # It returns the argument of Runtime(NodeContext).
foreach(header ${public_headers})
  file(READ ${header} text)
  string(REGEX REPLACE "\\[\\[[a-z_:, ]*\\]\\] ?|[][]" "" text "${text}")
  string(REGEX MATCHALL "\n(class|struct) [A-Za-z0-9]+ " classes "${text}")
  list(TRANSFORM classes REPLACE "\n[a-z]+ (.*) " "\\1::*")
  string(REGEX MATCHALL "\n[A-Za-z][^\n(;={]* [a-z_0-9]+\\(" functions "${text}")
  list(FILTER functions EXCLUDE REGEX "\n(inline|constexpr) ")
  list(TRANSFORM functions REPLACE ".* (.*)\\(" "\\1[!a-z_0-9]*")
  foreach(pattern ${classes} ${functions})
    list(APPEND exported_patterns reprise::${pattern} reprise::detail::${pattern})
  endforeach()
endforeach()
# See reprise_internal.
if(NOT REPRISE_SANITIZERS)
  set(hidden_symbols "local: *;")
endif()

# The mangled names are the type information of reprise::Error. See standard_units.cpp for the names of libgfortran.
file(CONFIGURE OUTPUT exports.map CONTENT [[
GFORTRAN_8 {
  global: _gfortran_*;
};
REPRISE {
  global: reprise_*; __reprise_MOD_*; _QMreprise*; _ZT?N7reprise5ErrorE; extern "C++" { @exported_patterns@; };
  @hidden_symbols@
};
]])
target_link_options(reprise PRIVATE LINKER:--version-script=${PROJECT_BINARY_DIR}/exports.map)
set_target_properties(reprise PROPERTIES LINK_DEPENDS ${PROJECT_BINARY_DIR}/exports.map)
