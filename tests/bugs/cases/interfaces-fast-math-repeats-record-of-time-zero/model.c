// Appends the records of the times 0, 1 and 2. After the first, a task waits for the file $GATE_PATH.
#include <reprise/reprise.h>
#include <stdlib.h>
#include <unistd.h>

static void wait_for_gate(const reprise_task* task) {
  int status = 0;
  while (access(getenv("GATE_PATH"), F_OK) != 0) usleep(20000);
  reprise_set_result(task, REPRISE_VALUE(status));
}

int main(void) {
  reprise_initialize();
  const reprise_partition* tiles = reprise_create_partition(8, 2);
  const reprise_field level = reprise_create_field("level", tiles, REPRISE_DOUBLE, 1);
  const reprise_field mean = reprise_create_mean("mean level", tiles, 1);
  const reprise_named_field fields[] = {{"level", level, "x"}};
  const reprise_task_type* gate_task = reprise_define_task_with_result("gate", wait_for_gate, REPRISE_INT32, 1);
  const reprise_placement placement = {1, 2};
  reprise_future result = {0};
  for (int time = 0; time < 3; ++time) {
    reprise_append_fields("history.zarr", fields, 1, time, NULL);
    // Outputs are published once the nodes have compared their calls, which they do as the steps go on.
    for (int step = 0; step < 5000; ++step) reprise_add_to_mean(mean, level, tiles, 1);
    REPRISE_LAUNCH(gate_task, .result = &result, .placement = &placement);
    int status = 0;
    reprise_wait(result, REPRISE_VALUE(status));
  }
  return 0;
}
