find_package(CLI11 REQUIRED)

add_library(bench_common STATIC common/digest_task.cpp common/options.cpp common/task_model.cpp)
target_include_directories(bench_common PUBLIC . ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/examples/support)
target_link_libraries(bench_common PUBLIC reprise_dependencies CLI11::CLI11)

add_library(bench_grid STATIC dunmere/grid.cpp)
target_include_directories(bench_grid PUBLIC .)

add_library(bench_commands OBJECT
  main.cpp
  baselines/gather_plan.cpp baselines/latency.cpp baselines/local_model.cpp baselines/schedules.cpp
  baselines/static_placement.cpp
  dunmere/bound.cpp dunmere/program.cpp dunmere/storm.cpp
  messages/workloads.cpp
  workloads/library_workloads.cpp workloads/ring.cpp workloads/sequence_workloads.cpp workloads/step_loop.cpp
  workloads/shape_workload.cpp workloads/sweep_workloads.cpp)
target_link_libraries(bench_commands PUBLIC bench_common bench_grid reprise)

add_executable(reprise-bench baselines/transport_communicator.cpp messages/on_reprise.cpp)
target_link_libraries(reprise-bench PRIVATE bench_commands)

# The same command, whose baselines run under mpirun.
set(MPI_CXX_SKIP_MPICXX ON)
find_package(MPI QUIET COMPONENTS CXX)
if(MPI_CXX_FOUND)
  add_executable(reprise-bench-mpi baselines/mpi_communicator.cpp messages/on_mpi.cpp)
  target_link_libraries(reprise-bench-mpi PRIVATE bench_commands MPI::MPI_CXX)
endif()

add_subdirectory(data)
add_subdirectory(ocean)

add_executable(reprise-triad triad.cpp)
target_link_libraries(reprise-triad PRIVATE bench_common)

add_executable(reprise-step-model step_model/machines.cpp step_model/main.cpp step_model/simulation.cpp)
target_include_directories(reprise-step-model PRIVATE .)
target_link_libraries(reprise-step-model PRIVATE reprise_internal CLI11::CLI11)

add_executable(socket-exchange socket_exchange.cpp)
target_include_directories(socket-exchange PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(socket-exchange PRIVATE bench_common)

add_executable(tile-exchange tile_exchange/main.cpp tile_exchange/peer_sockets.cpp tile_exchange/phase_runner.cpp
  tile_exchange/tile_graph.cpp tile_exchange/variant.cpp)
target_include_directories(tile-exchange PRIVATE .)
target_link_libraries(tile-exchange PRIVATE reprise_internal coastal_mesh ${metis_library} absl::strings CLI11::CLI11)

option(REPRISE_BUILD_PEERS "Build the stencil stream on OpenMP, StarPU and MPI" OFF)
if(REPRISE_BUILD_PEERS)
  add_subdirectory(peers)
endif()
