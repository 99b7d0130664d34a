// See records.cpp.
#include <inttypes.h>
#include <reprise/reprise.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  if (argc != 4 || atoi(argv[2]) < 1) {
    fprintf(stderr, "usage: records-c STEP_COUNT RECORD_INTERVAL TILE_COUNT\n");
    return 2;
  }
  const int step_count = atoi(argv[1]), record_interval = atoi(argv[2]);
  reprise_initialize();
  const reprise_forcing_description forcing = reprise_describe_forcing("forcing.nc", "wind", NULL);
  const reprise_grid_axis axes[] = {{.cell_count = forcing.axes[1].length, .tile_count = 1},
                                    {.cell_count = forcing.axes[0].length, .tile_count = (size_t)atoi(argv[3])}};
  const reprise_partition* grid = reprise_create_grid(axes, 2, REPRISE_BOX_STENCIL);
  const reprise_field wind = reprise_create_field("wind", grid, REPRISE_DOUBLE, 1);
  const reprise_field mean = reprise_create_mean("mean", grid, 1);
  char dimensions[600];
  snprintf(dimensions, sizeof dimensions, "%s %s", forcing.axes[0].name, forcing.axes[1].name);
  const reprise_named_field fields[] = {{"wind", wind, dimensions}, {"mean", mean, dimensions}};
  for (int step = 0; step < step_count; ++step) {
    reprise_load_forcing("forcing.nc", fields, 1, grid, forcing.first_time + step, NULL);
    reprise_add_to_mean(mean, wind, grid, 1);
    if ((step + 1) % record_interval == 0) reprise_append_fields("history.zarr", fields, 2, step + 1, NULL);
  }
  reprise_request_checkpoint(NULL);
  printf("{\"checksum\": \"%016" PRIx64 "\"}\n", reprise_compute_checksum());
}
