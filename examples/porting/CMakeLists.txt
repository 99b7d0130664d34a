# Each example has a Reprise version and an MPI version, which share one compiled kernel.
set(MPI_CXX_SKIP_MPICXX ON)
find_package(MPI QUIET)

function(add_porting_example name extension language)
  add_library(${name}_kernels STATIC ${name}_kernels.${extension})
  add_executable(${name} ${name}.${extension})
  target_link_libraries(${name} PRIVATE ${name}_kernels reprise::reprise)
  if(MPI_${language}_FOUND)
    add_executable(${name}-mpi ${name}_mpi.${extension})
    target_link_libraries(${name}-mpi PRIVATE ${name}_kernels MPI::MPI_${language})
  endif()
endfunction()

add_porting_example(poisson cpp CXX)
if(REPRISE_BUILD_FORTRAN)
  add_porting_example(advection f90 Fortran)
endif()
