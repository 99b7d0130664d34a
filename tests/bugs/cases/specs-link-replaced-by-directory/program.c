#include <reprise/reprise.h>
#include <stdio.h>
#include <sys/stat.h>

static double friction_sum;  // Constant after the set-up.

static void initialize_tile(const reprise_task* task) {
  *(double*)reprise_get_view(task, 0, REPRISE_WRITE, REPRISE_DOUBLE) = friction_sum;
}

int main(void) {
  reprise_initialize();
  for (int member = 0; member < 40; ++member) {
    char path[64];
    snprintf(path, sizeof path, "member%d/input", member);
    if (remove(path) != 0 || mkdir(path, 0777) != 0) return 3;
    snprintf(path, sizeof path, "member%d/input/friction.txt", member);
    double friction = 1;
    FILE* file = fopen(path, "r");
    if (file != NULL && (fscanf(file, "%lf", &friction) != 1 || fclose(file) != 0)) return 3;
    friction_sum += friction;
  }
  const reprise_partition* tiles = reprise_create_partition(2, 2);
  const reprise_field field = reprise_create_field("friction", tiles, REPRISE_DOUBLE, 1);
  const reprise_task_type* task = reprise_define_task("initialize_tile", initialize_tile);
  for (int tile = 0; tile < 2; ++tile)
    REPRISE_LAUNCH(task, REPRISE_ACCESSES({field, tiles->tiles[tile], REPRISE_WRITE}));
  double values[2];
  reprise_read_field(field, tiles->whole, REPRISE_ARRAY(values, 2));
  printf("sums %g %g\n", values[0], values[1]);
  return 0;
}
