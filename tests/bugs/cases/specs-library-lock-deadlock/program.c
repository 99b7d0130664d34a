#include <reprise/reprise.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { tile_count = 8 };

static void write_snapshot(const reprise_task* task) {
  int step;
  reprise_get_argument(task, 0, REPRISE_VALUE(step));
  usleep(50000);  // The computation of the diagnostics.
  reprise_lock_library("netcdf");
  FILE* file = fopen(reprise_get_staging_path(task), "w");
  fprintf(file, "%d\n", step);
  fclose(file);
  reprise_set_result(task, REPRISE_VALUE(step));
}

int main(int argument_count, char** arguments) {
  reprise_initialize();
  const int is_control = argument_count > 1 && atoi(arguments[1]);
  const reprise_partition* tiles = reprise_create_partition(tile_count, tile_count);
  const reprise_field level = reprise_create_field("level", tiles, REPRISE_DOUBLE, 1);
  const reprise_task_type* task = reprise_define_task_with_result("write_snapshot", write_snapshot, REPRISE_INT32, 1);
  const size_t point_count = tile_count;
  for (int step = 0; step < 2; ++step) {
    char path[32];
    snprintf(path, sizeof path, "snapshot%d-{}.txt", step);
    reprise_future result = {0};
    REPRISE_LAUNCH(task, REPRISE_ACCESSES({level, tiles->tile_list, REPRISE_READ}),
                   REPRISE_ARGUMENTS(REPRISE_VALUE(step)), .point_count = &point_count, .output_path = path,
                   .result = &result);
    int steps[tile_count];
    reprise_gather(&result, 1, &result);
    if (step == 0 || is_control) reprise_wait(result, REPRISE_ARRAY(steps, tile_count));
    if (step != 0) continue;
    int64_t position;  // An acknowledged checkpoint implies that the earlier outputs are published.
    reprise_request_checkpoint(&result);
    reprise_wait(result, REPRISE_VALUE(position));
  }
  reprise_lock_library("netcdf");
  FILE* file = fopen("snapshot0-0.txt", "r");
  int step = -1;
  if (file == NULL || fscanf(file, "%d", &step) != 1) return 3;
  fclose(file);
  reprise_unlock_library();
  printf("step %d\n", step);
  return 0;
}
