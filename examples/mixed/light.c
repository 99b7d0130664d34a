#include <math.h>
#include <reprise/reprise.h>

static void set_light(const reprise_task* task) {
  double* light = reprise_get_view(task, 0, REPRISE_WRITE, REPRISE_DOUBLE);
  double hour = 0;
  reprise_get_argument(task, 0, REPRISE_VALUE(hour));
  const double surface = fmax(0, sin(hour * M_PI / 12));
  const size_t cell_count = reprise_get_view_size(task, 0);
  for (size_t i = 0; i < cell_count; ++i) light[i] = surface * exp(-0.01 * (double)i);
}

void update_light(const reprise_partition* tiles, reprise_field light, double hour) {
  const reprise_task_type* set_light_task = reprise_define_task("set_light", set_light);
  for (size_t t = 0; t < tiles->tile_count; ++t)
    REPRISE_LAUNCH(set_light_task, REPRISE_ACCESSES({light, tiles->tiles[t], REPRISE_WRITE}),
                   REPRISE_ARGUMENTS(REPRISE_VALUE(hour)));
}
