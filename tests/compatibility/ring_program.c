// Wrote the shared checkpoint directory 0.2.0/run-c, so its calls must not change.
#include <inttypes.h>
#include <reprise/reprise.h>
#include <stdio.h>
#include <unistd.h>

static void raise_level(const reprise_task* task) {
  double* level = reprise_get_view(task, 0, REPRISE_READ_WRITE, REPRISE_DOUBLE);
  double total = 0;
  reprise_get_argument(task, 0, REPRISE_VALUE(total));
  usleep(2000);
  level[0] += 0.01 * total + 0.1 * (double)reprise_get_point(task);
  reprise_set_result(task, REPRISE_VALUE(level[0]));
}

int main(void) {
  reprise_initialize();
  const reprise_task_type* task = reprise_define_task_with_result("raise_level", raise_level, REPRISE_DOUBLE, 1);
  const reprise_partition* tiles = reprise_create_partition(15, 5);
  const reprise_field level = reprise_create_field("level", tiles, REPRISE_DOUBLE, 1);
  reprise_future levels = {0};
  reprise_future sum = {0};
  double total = 1;
  for (int step = 1; step <= 150; ++step) {
    reprise_register_loop_state(
        (reprise_value[]){REPRISE_VALUE(step), REPRISE_VALUE(total), REPRISE_VALUE(levels), REPRISE_VALUE(sum)}, 4);
    REPRISE_LAUNCH(task, REPRISE_ACCESSES({level, tiles->tile_list, REPRISE_READ_WRITE}),
                   REPRISE_ARGUMENTS(REPRISE_VALUE(total)), .point_count = &tiles->tile_count, .result = &levels);
    reprise_reduce(REPRISE_SUM, &levels, 1, &sum);
    reprise_wait(sum, REPRISE_VALUE(total));
    printf("%d %.17g\n", step, total);
  }
  printf("checksum %" PRIu64 "\n", reprise_compute_checksum());
}
