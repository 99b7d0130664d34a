// Shifts a periodic grid diagonally, and adds the ghost cells of a mesh to its tiles. grid_test.cpp checks the output.
#include <reprise/reprise.h>
#include <stdio.h>

static void shift_cells(const reprise_task* task) {
  const reprise_grid_view output = reprise_get_grid_view(task, 0, REPRISE_WRITE, REPRISE_INT32);
  const reprise_grid_view input = reprise_get_grid_view(task, 1, REPRISE_READ, REPRISE_INT32);
  for (int64_t y = output.begin[1]; y < output.end[1]; ++y) {
    for (int64_t x = output.begin[0]; x < output.end[0]; ++x) {
      *REPRISE_CELL(int, output, x, y, 0) = *REPRISE_CELL(int, input, x - 1, y + 1, 0);
    }
  }
}

static void add_ghost_cells(const reprise_task* task) {
  int* values = reprise_get_view(task, 0, REPRISE_READ_WRITE, REPRISE_INT32);
  for (size_t index = 1; index < reprise_get_view_size(task, 0); ++index) values[0] += values[index];
}

int main(void) {
  reprise_initialize();
  const reprise_grid_axis axes[] = {{3, 2, 1, true}, {2, 2, 1, true}};
  const reprise_partition* grid = reprise_create_grid(axes, 2, REPRISE_BOX_STENCIL);
  const reprise_subset cells = reprise_create_box(grid, (size_t[]){0, 0}, (size_t[]){3, 2}, 2);
  const reprise_field input = reprise_create_field("input", grid, REPRISE_INT32, 1);
  const reprise_field output = reprise_create_field("output", grid, REPRISE_INT32, 1);
  int values[] = {1, 2, 3, 4, 5, 6};
  reprise_write_field(input, cells, REPRISE_ARRAY(values, 6));
  REPRISE_LAUNCH(
      reprise_define_task("shift_cells", shift_cells),
      REPRISE_ACCESSES({output, grid->interior_list, REPRISE_WRITE}, {input, grid->padded_list, REPRISE_READ}),
      .point_count = &grid->tile_count);
  reprise_read_field(output, cells, REPRISE_ARRAY(values, 6));
  printf("shifted %d %d %d %d %d %d\n", values[0], values[1], values[2], values[3], values[4], values[5]);

  const reprise_partition* tiles = reprise_create_partition(2, 2);
  const reprise_partition* mesh =
      reprise_add_ghost_cells(tiles, reprise_create_subset_list((reprise_subset[]){tiles->tiles[1], tiles->whole}, 2));
  const reprise_field sums = reprise_create_field("sums", mesh, REPRISE_INT32, 1);
  reprise_write_field(sums, mesh->whole, REPRISE_ARRAY(values, 2));
  for (size_t tile = 0; tile < 2; ++tile) {
    REPRISE_LAUNCH(reprise_define_task("add_ghost_cells", add_ghost_cells),
                   REPRISE_ACCESSES({sums, mesh->padded_tiles[tile], REPRISE_READ_WRITE}));
  }
  reprise_read_field(sums, mesh->whole, REPRISE_ARRAY(values, 2));
  printf("sums %d %d\n", values[0], values[1]);
}
