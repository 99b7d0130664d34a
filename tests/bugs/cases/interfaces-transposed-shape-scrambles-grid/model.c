// Writes the depths 10 * y + x to depth.zarr. Arguments: the call (save, append or load) and its dimensions.
#include <reprise/reprise.h>
#include <string.h>

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  reprise_initialize();
  const reprise_grid_axis axes[] = {{.cell_count = 4, .tile_count = 1}, {.cell_count = 2, .tile_count = 2}};
  const reprise_partition* grid = reprise_create_grid(axes, 2, REPRISE_BOX_STENCIL);
  const reprise_field depth = reprise_create_field("depth", grid, REPRISE_DOUBLE, 1);
  const reprise_named_field field = {"depth", depth, argv[2]};
  if (strcmp(argv[1], "load") == 0) {
    reprise_load_fields("depth.nc", &field, 1);
    reprise_save_fields("depth.zarr", &(reprise_named_field){"depth", depth, "y=2 x=4"}, 1, NULL, 0);
    return 0;
  }
  double depths[] = {0, 1, 2, 3, 10, 11, 12, 13};
  reprise_write_field(depth, grid->whole, (reprise_value){depths, 8, REPRISE_DOUBLE});
  if (strcmp(argv[1], "save") == 0) reprise_save_fields("depth.zarr", &field, 1, NULL, 0);
  if (strcmp(argv[1], "append") == 0) reprise_append_fields("depth.zarr", &field, 1, 0, NULL);
  return 0;
}
