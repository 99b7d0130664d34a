find_package(CLI11 REQUIRED)

add_library(bench_common STATIC common/digest_task.cpp common/options.cpp common/task_model.cpp)
target_include_directories(bench_common PUBLIC . ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/examples/support)
target_link_libraries(bench_common PUBLIC reprise_internal CLI11::CLI11)

add_library(bench_grid STATIC dunmere/grid.cpp)
target_include_directories(bench_grid PUBLIC .)

add_executable(reprise-bench
  main.cpp
  baselines/communicator.cpp baselines/gather_plan.cpp baselines/latency.cpp baselines/local_model.cpp
  baselines/schedules.cpp
  dunmere/bound.cpp dunmere/program.cpp
  workloads/library_workloads.cpp workloads/ring.cpp workloads/sequence_workloads.cpp workloads/step_loop.cpp
  workloads/sweep_workloads.cpp)
target_link_libraries(reprise-bench PRIVATE bench_common bench_grid reprise)

add_executable(reprise-triad triad.cpp)
target_link_libraries(reprise-triad PRIVATE bench_common)

add_subdirectory(detectors)

option(REPRISE_BUILD_PEERS "Build the stencil stream on OpenMP, StarPU and MPI" OFF)
if(REPRISE_BUILD_PEERS)
  add_subdirectory(peers)
endif()
