// Starts from the restart directory of the newest path that matches the pattern in the first argument.
#include <glob.h>
#include <reprise/reprise.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static double initial_level;  // Constant after the set-up.

static void initialize_tile(const reprise_task* task) {
  double* level = reprise_get_view(task, 0, REPRISE_WRITE, REPRISE_DOUBLE);
  level[0] = initial_level;
}

int main(int argument_count, char** arguments) {
  glob_t matches;
  if (argument_count < 2 || glob(arguments[1], 0, NULL, &matches) != 0) return 2;
  const char* newest_path = NULL;
  double newest_time = 0;
  for (size_t index = 0; index < matches.gl_pathc; ++index) {
    struct stat status;
    if (stat(matches.gl_pathv[index], &status) != 0) return 2;
    const double time = status.st_mtim.tv_sec + 1e-9 * status.st_mtim.tv_nsec;
    if (time > newest_time) newest_time = time, newest_path = matches.gl_pathv[index];
    usleep(20000);  // Longer than the resolution of file times.
  }
  char path[256];
  snprintf(path, sizeof path, "%.*s/state.txt", (int)strcspn(newest_path, "/"), newest_path);
  FILE* file = fopen(path, "r");
  if (file == NULL || fscanf(file, "%lf", &initial_level) != 1) return 2;
  fclose(file);

  reprise_initialize();
  const reprise_partition* tiles = reprise_create_partition(2, 2);
  const reprise_field level = reprise_create_field("level", tiles, REPRISE_DOUBLE, 1);
  const reprise_task_type* task = reprise_define_task("initialize_tile", initialize_tile);
  for (int tile = 0; tile < 2; ++tile)
    REPRISE_LAUNCH(task, REPRISE_ACCESSES({level, tiles->tiles[tile], REPRISE_WRITE}));
  double values[2];
  reprise_read_field(level, tiles->whole, REPRISE_ARRAY(values, 2));
  printf("levels %g %g\n", values[0], values[1]);
  return 0;
}
