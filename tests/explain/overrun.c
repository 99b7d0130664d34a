// Usage: overrun_in_c ACCESS INDEX. Its task increments element INDEX of its read view (0) or its read-write view (1).
#include <reprise/reprise.h>
#include <stdlib.h>

static void increment_element(const reprise_task* task) {
  int target[2];
  reprise_get_argument(task, 0, REPRISE_ARRAY(target, 2));
  double* views[] = {reprise_get_view(task, 0, REPRISE_READ, REPRISE_DOUBLE),
                     reprise_get_view(task, 1, REPRISE_READ_WRITE, REPRISE_DOUBLE)};
  views[target[0]][target[1]] += 1;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  int target[] = {atoi(arguments[1]), atoi(arguments[2])};
  reprise_initialize();
  const reprise_partition* tiles = reprise_create_partition(30, 3);
  const reprise_field depth = reprise_create_field("depth", tiles, REPRISE_DOUBLE, 1);
  const reprise_access accesses[] = {{depth, tiles->tiles[0], REPRISE_READ},
                                     {depth, tiles->tiles[1], REPRISE_READ_WRITE}};
  const reprise_task_type* task = reprise_define_task("increment_element", increment_element);
  REPRISE_LAUNCH(task, REPRISE_ACCESSES(accesses[0], accesses[1]), REPRISE_ARGUMENTS(REPRISE_ARRAY(target, 2)));
  return 0;
}
