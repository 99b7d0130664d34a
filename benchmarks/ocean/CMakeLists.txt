add_library(ocean_kernels STATIC kernels.cpp state.cpp)
# These options let sqrt and conditional expressions vectorize. They change no result.
target_compile_options(ocean_kernels PRIVATE -fno-math-errno -fno-trapping-math)

add_executable(ocean on_reprise.cpp)
target_link_libraries(ocean PRIVATE ocean_kernels reprise)

if(MPI_CXX_FOUND)
  add_executable(ocean-mpi on_mpi.cpp)
  target_link_libraries(ocean-mpi PRIVATE ocean_kernels MPI::MPI_CXX)
endif()
