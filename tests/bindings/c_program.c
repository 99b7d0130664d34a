// Runs the scenario that its first argument names. bindings_test.cpp checks the output.
#include <inttypes.h>
#include <reprise/reprise.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

/// Adds `factor` times the sum of its first view to each element of its second, and returns that view's size and 1.
static void add_sum(const reprise_task* task) {
  const uint64_t* inputs = reprise_get_view(task, 0, REPRISE_READ, REPRISE_UINT64);
  uint64_t* outputs = reprise_get_view(task, 1, REPRISE_SUM, REPRISE_UINT64);
  unsigned factor = 0;
  reprise_get_argument(task, 0, REPRISE_VALUE(factor));
  for (size_t output = 0; output < reprise_get_view_size(task, 1); ++output)
    for (size_t input = 0; input < reprise_get_view_size(task, 0); ++input) outputs[output] += factor * inputs[input];
  const int counts[] = {(int)reprise_get_view_size(task, 1), 1};
  reprise_set_result(task, REPRISE_ARRAY(counts, 2));
}

static void write_point(const reprise_task* task) {
  char title[16] = "";
  int counts[2];
  reprise_get_argument(task, 0, REPRISE_ARRAY(title, reprise_get_argument_length(task, 0)));
  reprise_get_argument(task, 1, REPRISE_ARRAY(counts, 2));
  FILE* file = fopen(reprise_get_staging_path(task), "w");
  if (file == NULL) reprise_fail_task(task, "cannot create the output file");
  fprintf(file, "%s %zu %d %d\n", title, reprise_get_point(task), counts[0], counts[1]);
  fclose(file);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  reprise_initialize();
  const reprise_partition* tiles = reprise_create_partition(8, 4);
  const reprise_field source = reprise_create_field("source", tiles, REPRISE_UINT64, 1);
  const reprise_field sums = reprise_create_field("sums", tiles, REPRISE_UINT64, 1);
  uint64_t values[] = {1, 2, 3, 4, 5, 6, 7, 8};
  reprise_write_field(source, tiles->whole, REPRISE_ARRAY(values, 8));
  const reprise_task_type* add_task = reprise_define_task_with_result("add_sum", add_sum, REPRISE_INT32, 2);
  if (strcmp(arguments[1], "overlap") == 0)
    REPRISE_LAUNCH(add_task,
                   REPRISE_ACCESSES({sums, tiles->whole, REPRISE_READ}, {sums, tiles->tiles[1], REPRISE_SUM}));

  reprise_future counts[4] = {{0}};
  for (unsigned step = 1; step <= 500; ++step) {
    for (size_t t = 0; t < 4; ++t) {
      const reprise_subset targets = reprise_create_subset((size_t[]){0, tiles->offsets[t] + 1}, 2);
      REPRISE_LAUNCH(add_task, REPRISE_ACCESSES({source, tiles->tiles[t], REPRISE_READ}, {sums, targets, REPRISE_SUM}),
                     REPRISE_ARGUMENTS(REPRISE_VALUE(step)), .result = &counts[t],
                     .placement = &(reprise_placement){t, 4});
      reprise_destroy_subset(targets);
    }
  }
  reprise_read_field(sums, reprise_create_range(0, 4), REPRISE_ARRAY(values, 4));
  printf("sums %" PRIu64 " %" PRIu64 " %" PRIu64 " %" PRIu64 "\n", values[0], values[1], values[2], values[3]);
  printf("issued %" PRIu64 "\n", reprise_collect_statistics().tasks_issued);

  reprise_future total = {0};
  reprise_reduce(REPRISE_SUM, counts, 4, &total);
  REPRISE_LAUNCH(reprise_define_task("write_point", write_point),
                 REPRISE_ARGUMENTS(REPRISE_ARRAY("point", 5), REPRISE_VALUE(total)), .point_count = &(size_t){2},
                 .output_path = arguments[2]);
  exit(0);
}
