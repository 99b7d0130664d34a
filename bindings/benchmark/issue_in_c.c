#include <reprise/reprise.h>

static void mix_tiles(const reprise_task* task) {
  const double* left = reprise_get_view(task, 0, REPRISE_READ, REPRISE_DOUBLE);
  const double* tile = reprise_get_view(task, 1, REPRISE_READ, REPRISE_DOUBLE);
  const double* right = reprise_get_view(task, 2, REPRISE_READ, REPRISE_DOUBLE);
  double* output = reprise_get_view(task, 3, REPRISE_WRITE, REPRISE_DOUBLE);
  double weight = 0;
  reprise_get_argument(task, 0, REPRISE_VALUE(weight));
  output[0] = 0.25 * left[0] + 0.5 * tile[0] + 0.125 * right[0] + weight;
}

void issue_in_c(reprise_field input, reprise_field output, const reprise_subset* tiles, int tile_count, double weight) {
  const reprise_task_type* mix_task = reprise_define_task("mix_tiles_in_c", mix_tiles);
  for (int t = 1; t <= tile_count; ++t)
    REPRISE_LAUNCH(mix_task,
                   REPRISE_ACCESSES({input, tiles[t - 1], REPRISE_READ}, {input, tiles[t], REPRISE_READ},
                                    {input, tiles[t + 1], REPRISE_READ}, {output, tiles[t], REPRISE_WRITE}),
                   REPRISE_ARGUMENTS(REPRISE_VALUE(weight)));
}
