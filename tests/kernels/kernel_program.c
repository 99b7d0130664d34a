// kernel_program.cpp in C.
#include <reprise/reprise.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static atomic_int build_count;
static atomic_int library_user_count;

static void* sum_squares(const reprise_task* inputs) {
  double values[4];
  reprise_get_argument(inputs, 0, REPRISE_ARRAY(values, 4));
  double* sum = calloc(1, sizeof(double));
  for (int index = 0; index < 4; ++index) *sum += values[index] * values[index];
  ++build_count;
  return sum;
}

static void measure_tile(const reprise_task* task) {
  double value = 0;
  reprise_get_argument(task, 0, REPRISE_VALUE(value));
  double* tile = reprise_get_view(task, 0, REPRISE_WRITE, REPRISE_DOUBLE);
  double* copy = reprise_allocate_scratch(4, sizeof(double));
  for (int index = 0; index < 4; ++index) copy[index] = tile[index] = value;
  reprise_lock_library("library");
  double result = ++library_user_count != 1 ? 1000 : 0;
  usleep(1000);
  --library_user_count;
  reprise_unlock_library();
  result += *(const double*)reprise_get_cached(reprise_get_point(task), sum_squares, free, &REPRISE_ARRAY(tile, 4), 1);
  for (int index = 0; index < 4; ++index) result += copy[index];
  reprise_set_result(task, REPRISE_VALUE(result));
}

int main(void) {
  reprise_initialize();
  if (getenv("INPUT_FILE") != NULL) reprise_declare_input_file(getenv("INPUT_FILE"));
  const reprise_partition* tiles = reprise_create_partition(32, 8);
  const reprise_field values = reprise_create_field("values", tiles, REPRISE_DOUBLE, 1);
  const reprise_task_type* task = reprise_define_task_with_result("measure_tile", measure_tile, REPRISE_DOUBLE, 1);
  double total = 0;
  reprise_future results = {0};
  reprise_future sum = {0};
  for (int step = 0; step < 10; ++step) {
    double value = step < 5 ? 1 : 2;
    REPRISE_LAUNCH(task, REPRISE_ACCESSES({values, tiles->tile_list, REPRISE_WRITE}),
                   REPRISE_ARGUMENTS(REPRISE_VALUE(value)), .point_count = &tiles->tile_count, .result = &results);
    reprise_reduce(REPRISE_SUM, &results, 1, &sum);
    reprise_wait(sum, REPRISE_VALUE(value));
    total += value;
  }
  reprise_request_named_checkpoint("end", NULL);
  printf("%g %d\n", total, (int)build_count);
}
