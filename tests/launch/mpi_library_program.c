// Uses MPI as a library such as PETSc does: in tasks, or with an argument also before the runtime starts.
#include <mpi.h>
#include <reprise/reprise.h>
#include <stdio.h>

static int count_mpi_processes(void) {
  int is_initialized = 0;
  int process_count = 1;
  MPI_Initialized(&is_initialized);
  if (!is_initialized) MPI_Init(NULL, NULL);
  MPI_Allreduce(MPI_IN_PLACE, &process_count, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  return process_count;
}

static void return_process_count(const reprise_task* task) {
  reprise_lock_library("mpi");
  int process_count = count_mpi_processes();
  reprise_unlock_library();
  reprise_set_result(task, REPRISE_VALUE(process_count));
}

int main(int argument_count, char** arguments) {
  (void)arguments;
  if (argument_count > 1) count_mpi_processes();
  reprise_initialize();
  const reprise_task_type* task = reprise_define_task_with_result("count", return_process_count, REPRISE_INT32, 1);
  const reprise_partition* tiles = reprise_create_partition(6, 6);
  const reprise_field field = reprise_create_field("field", tiles, REPRISE_DOUBLE, 1);
  reprise_future counts[6] = {{0}};
  reprise_future sum = {0};
  for (size_t tile = 0; tile < 6; ++tile)
    REPRISE_LAUNCH(task, REPRISE_ACCESSES({field, tiles->tiles[tile], REPRISE_WRITE}), .result = &counts[tile]);
  reprise_reduce(REPRISE_SUM, counts, 6, &sum);
  int total = 0;
  reprise_wait(sum, REPRISE_VALUE(total));
  reprise_request_checkpoint(&sum);
  printf("%d processes in 6 tasks\n", total);
  reprise_finish();
  int is_initialized = 0;
  MPI_Initialized(&is_initialized);
  if (is_initialized) MPI_Finalize();
  return 0;
}
