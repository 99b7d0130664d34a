# The Python module, and the library with which a compiled program calls Python. Both are left out if Python's headers,
# NumPy or pybind11 are missing.
function(reprise_check_numpy result interpreter)
  execute_process(COMMAND ${interpreter} -c "import numpy" RESULT_VARIABLE status OUTPUT_QUIET ERROR_QUIET)
  if(NOT status EQUAL 0)
    set(${result} FALSE PARENT_SCOPE)
  endif()
endfunction()
find_program(Python_EXECUTABLE python3 HINTS ENV VIRTUAL_ENV ENV CONDA_PREFIX /usr PATH_SUFFIXES bin
             VALIDATOR reprise_check_numpy)
if(Python_EXECUTABLE)
  find_package(Python 3.10 QUIET COMPONENTS Interpreter Development.Module OPTIONAL_COMPONENTS Development.Embed)
endif()
if(Python_FOUND)
  set(PYBIND11_NOPYTHON ON)
  find_package(pybind11 CONFIG QUIET)
endif()
if(NOT pybind11_FOUND)
  message(STATUS "Not building the Python module: it needs Python 3.10 with its headers, NumPy and pybind11")
  return()
endif()

include(GNUInstallDirs)
cmake_path(GET Python_SITEARCH FILENAME site_name)
set(site_directory lib/python${Python_VERSION_MAJOR}.${Python_VERSION_MINOR}/${site_name})
set(package_directory ${PROJECT_BINARY_DIR}/${site_directory}/reprise)
file(RELATIVE_PATH library_to_site ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_PREFIX}/${site_directory})
file(RELATIVE_PATH package_to_library ${CMAKE_INSTALL_PREFIX}/${site_directory}/reprise ${CMAKE_INSTALL_FULL_LIBDIR})

Python_add_library(reprise_python_module MODULE WITH_SOABI closure.cpp file_writes.cpp module.cpp session.cpp
                   standard_streams.cpp tasks.cpp value_type.cpp)
target_include_directories(reprise_python_module PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(reprise_python_module PRIVATE reprise pybind11::headers)
set_target_properties(reprise_python_module PROPERTIES OUTPUT_NAME _reprise LIBRARY_OUTPUT_DIRECTORY ${package_directory}
                      CXX_VISIBILITY_PRESET hidden INSTALL_RPATH $ORIGIN/${package_to_library})
set(package_files __init__.py _array_access.py _conversion.py _environment.py _error_state.py _loop_arrays.py _modules.py
                  _open_files.py _runtime.py _signature.py _values.py)
foreach(name ${package_files})
  configure_file(reprise/${name} ${package_directory}/${name} COPYONLY)
  install(FILES reprise/${name} DESTINATION ${site_directory}/reprise)
endforeach()
install(TARGETS reprise_python_module DESTINATION ${site_directory}/reprise)

if(NOT TARGET Python::Python)
  return()
endif()
add_library(reprise_python SHARED embedding.cpp interpreter_exit.cpp)
add_library(reprise::python ALIAS reprise_python)
add_dependencies(reprise_python reprise_python_module)
target_link_libraries(reprise_python PUBLIC reprise PRIVATE Python::Python pybind11::headers ${CMAKE_DL_LIBS})
target_compile_definitions(reprise_python PRIVATE REPRISE_PYTHON_EXECUTABLE="${Python_EXECUTABLE}"
                                                  REPRISE_LIBRARY_TO_SITE="${library_to_site}")
set_target_properties(reprise_python PROPERTIES EXPORT_NAME python CXX_VISIBILITY_PRESET hidden INSTALL_RPATH $ORIGIN)
install(TARGETS reprise_python EXPORT reprise_targets)
