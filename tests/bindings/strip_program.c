// Two splittable tasks that pass a work array with a margin of one row.
#include <reprise/reprise.h>
#include <stdio.h>

enum { WIDTH = 4096, HEIGHT = 40 };

static void square_rows(const reprise_task* task) {
  const reprise_grid_view squares = reprise_get_grid_view(task, 0, REPRISE_WRITE_DISCARD, REPRISE_INT64);
  const reprise_strip strip = reprise_get_strip(task);
  for (int64_t y = squares.begin[1]; y <= squares.end[1] && y < strip.end; ++y) {
    for (int64_t x = 0; x < WIDTH; ++x) *REPRISE_CELL(int64_t, squares, x, y, 0) = y * y;
  }
}

static void add_differences(const reprise_task* task) {
  const reprise_grid_view squares = reprise_get_grid_view(task, 0, REPRISE_READ, REPRISE_INT64);
  const reprise_grid_view sums = reprise_get_grid_view(task, 1, REPRISE_READ_WRITE, REPRISE_INT64);
  for (int64_t y = sums.begin[1]; y < sums.end[1]; ++y) {
    for (int64_t x = 0; x < WIDTH; ++x)
      *REPRISE_CELL(int64_t, sums, x, y, 0) +=
          *REPRISE_CELL(int64_t, squares, x, y + 1, 0) - *REPRISE_CELL(int64_t, squares, x, y, 0);
  }
}

int main(void) {
  reprise_initialize();
  const reprise_task_type* square_task = reprise_define_splittable_task("square_rows", square_rows, 0, 0);
  const reprise_task_type* add_task = reprise_define_splittable_task("add_differences", add_differences, 0, 1);
  const size_t tile_count = 2;
  const reprise_grid_axis axes[] = {{WIDTH, 1, 0, false}, {HEIGHT, tile_count, 1, false}};
  const reprise_partition* grid = reprise_create_grid(axes, 2, REPRISE_LOCAL_STENCIL);
  const reprise_field squares = reprise_create_field("squares", grid, REPRISE_INT64, 1);
  const reprise_field sums = reprise_create_field("sums", grid, REPRISE_INT64, 1);
  for (int step = 0; step < 3; ++step) {
    REPRISE_LAUNCH(square_task, REPRISE_ACCESSES({squares, grid->padded_list, REPRISE_WRITE_DISCARD}),
                   .point_count = &tile_count);
    REPRISE_LAUNCH(
        add_task,
        REPRISE_ACCESSES({squares, grid->padded_list, REPRISE_READ}, {sums, grid->interior_list, REPRISE_READ_WRITE}),
        .point_count = &tile_count);
  }
  long column[HEIGHT];
  reprise_read_field(sums, reprise_create_box(grid, (size_t[]){0, 0}, (size_t[]){1, HEIGHT}, 2),
                     REPRISE_ARRAY(column, HEIGHT));
  printf("%ld %ld %ld %ld\n", column[0], column[19], column[20], column[39]);
}
