// A forked child writes a table and ends with exit(). It makes no call of the runtime.
#include <reprise/reprise.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

static void raise_level(const reprise_task* task) {
  double* level = reprise_get_view(task, 0, REPRISE_READ_WRITE, REPRISE_DOUBLE);
  for (size_t i = 0; i < reprise_get_view_size(task, 0); ++i) level[i] += 1;
}

int main(int argument_count, char** arguments) {
  reprise_initialize();
  const reprise_task_type* raise_task = reprise_define_task("raise_level", raise_level);
  const reprise_partition* basin = reprise_create_partition(100, 4);
  const reprise_field level = reprise_create_field("level", basin, REPRISE_DOUBLE, 1);
  double values[100];
  for (int step = 1; step <= 100; ++step) {
    for (size_t t = 0; t < 4; ++t)
      REPRISE_LAUNCH(raise_task, REPRISE_ACCESSES({level, basin->tiles[t], REPRISE_READ_WRITE}));
    if (step != 50) continue;
    reprise_read_field(level, basin->whole, REPRISE_ARRAY(values, 100));
    fflush(stdout);
    const pid_t child = fork();
    if (child == 0) {
      FILE* table = fopen("table.txt", "w");
      fprintf(table, "%g\n", values[0]);
      fclose(table);
      if (argument_count > 1 && strcmp(arguments[1], "exit") == 0) exit(0);
      _exit(0);
    }
    int status;
    waitpid(child, &status, 0);
    printf("child status %d\n", status);
  }
  reprise_read_field(level, basin->whole, REPRISE_ARRAY(values, 100));
  printf("level %g\n", values[0]);
}
