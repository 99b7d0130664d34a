if(NOT TARGET reprise_python)
  if(DEFINED ENV{CI} AND "bindings/python" IN_LIST reprise_subdirectories AND NOT DEFINED ENV{CONDA_PREFIX})
    message(FATAL_ERROR "The Python tests need the module; run scripts/install-packages.sh")
  endif()
  return()
endif()
reprise_add_test(python_test SOURCES python_test.cpp store_record_test.cpp forcing_run_test.cpp model_data_test.cpp
                 DEPENDS reprise_cli reprise_python basin coastal reprise-bench records-c records-cpp records-fortran
                 PROCESSORS 4)
target_compile_definitions(python_test PRIVATE REPRISE_PYTHON="${Python_EXECUTABLE}")
