// Halves a field until its maximum is at most 16, with no wait in the loop. predicate_program.f90 does the same.
#include <reprise/reprise.h>
#include <stdio.h>

static void halve_tile(const reprise_task* task) {
  double* tile = reprise_get_view(task, 0, REPRISE_READ_WRITE, REPRISE_DOUBLE);
  tile[0] /= 2;
  reprise_set_result(task, REPRISE_VALUE(tile[0]));
}

int main(void) {
  reprise_initialize();
  const reprise_task_type* halve_task = reprise_define_task_with_result("halve_tile", halve_tile, REPRISE_DOUBLE, 1);
  const reprise_partition* tiles = reprise_create_partition(4, 4);
  const reprise_field field = reprise_create_field("field", tiles, REPRISE_DOUBLE, 1);
  double values[] = {64, 128, 256, 2048};
  double value = -1;
  reprise_write_field(field, tiles->whole, REPRISE_ARRAY(values, 4));
  reprise_future maximum = {0};
  REPRISE_LAUNCH(halve_task, REPRISE_ACCESSES({field, tiles->tiles[3], REPRISE_READ_WRITE}), .result = &maximum);
  for (int iteration = 0; iteration < 20; ++iteration) {
    REPRISE_LAUNCH(halve_task, REPRISE_ACCESSES({field, tiles->tile_list, REPRISE_READ_WRITE}),
                   .point_count = &tiles->tile_count, .result = &maximum,
                   REPRISE_PREDICATE(maximum, .threshold = 16, .default_result = REPRISE_VALUE(value)));
    reprise_reduce(REPRISE_MAX, &maximum, 1, &maximum);
  }
  REPRISE_LAUNCH(halve_task, REPRISE_ACCESSES({field, tiles->tiles[3], REPRISE_READ_WRITE}),
                 REPRISE_PREDICATE(maximum));
  reprise_wait(maximum, REPRISE_VALUE(value));
  reprise_read_field(field, tiles->whole, REPRISE_ARRAY(values, 4));
  printf("%g %g %g %g %g\n", value, values[0], values[1], values[2], values[3]);
}
