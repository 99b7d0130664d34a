set(MPI_CXX_SKIP_MPICXX ON)
find_package(MPI REQUIRED COMPONENTS CXX)
find_package(OpenMP REQUIRED COMPONENTS CXX)
pkg_check_modules(starpu REQUIRED IMPORTED_TARGET starpu-1.3)
pkg_check_modules(starpu_mpi REQUIRED IMPORTED_TARGET starpumpi-1.3)
find_program(clang_compiler clang++ REQUIRED)
find_library(libomp NAMES omp5 REQUIRED)

add_library(bench_peer STATIC peer.cpp)
target_link_libraries(bench_peer PUBLIC bench_common)
add_custom_target(peers)

function(add_peer name source)
  add_executable(stencil-${name} ${source})
  target_link_libraries(stencil-${name} PRIVATE bench_peer ${ARGN})
  add_dependencies(peers stencil-${name})
endfunction()

# Clang calls libomp's own entry points. GCC's code would go through its slower libgomp emulation.
add_custom_command(OUTPUT openmp_clang.o
  COMMAND ${clang_compiler} -std=c++20 -O3 -fPIC -fopenmp -I${CMAKE_CURRENT_SOURCE_DIR}/.. -MD -MF openmp_clang.d
          -c ${CMAKE_CURRENT_SOURCE_DIR}/openmp.cpp -o openmp_clang.o
  DEPENDS openmp.cpp
  DEPFILE openmp_clang.d
  VERBATIM)

add_peer(libomp openmp_clang.o ${libomp})
add_peer(libgomp openmp.cpp OpenMP::OpenMP_CXX)
add_peer(mpi mpi.cpp MPI::MPI_CXX)
add_peer(starpu starpu.cpp PkgConfig::starpu)
add_peer(starpu-mpi starpu_mpi.cpp PkgConfig::starpu_mpi MPI::MPI_CXX)
