// A task writes a NetCDF snapshot and the program reads it. Both lock the library as docs/kernels.md prescribes.
#include <netcdf.h>
#include <reprise/reprise.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>

enum { cell_count = 1000 };

static void check_status(int status) {
  if (status == NC_NOERR) return;
  fprintf(stderr, "NetCDF: %s\n", nc_strerror(status));
  abort();
}

static void raise_level(const reprise_task* task) {
  double* level = reprise_get_view(task, 0, REPRISE_READ_WRITE, REPRISE_DOUBLE);
  for (size_t i = 0; i < reprise_get_view_size(task, 0); ++i) level[i] += 1;
}

static void write_snapshot(const reprise_task* task) {
  int file, dimension, variable;
  reprise_lock_library("netcdf");
  check_status(nc_create(reprise_get_staging_path(task), NC_CLOBBER, &file));
  check_status(nc_def_dim(file, "cell", cell_count, &dimension));
  check_status(nc_def_var(file, "level", NC_DOUBLE, 1, &dimension, &variable));
  check_status(nc_enddef(file));
  check_status(nc_put_var_double(file, variable, reprise_get_view(task, 0, REPRISE_READ, REPRISE_DOUBLE)));
  check_status(nc_close(file));
}

int main(int argument_count, char** arguments) {
  reprise_initialize();
  const reprise_task_type* raise_task = reprise_define_task("raise_level", raise_level);
  const reprise_task_type* snapshot_task = reprise_define_task("write_snapshot", write_snapshot);
  const reprise_partition* basin = reprise_create_partition(cell_count, 4);
  const reprise_field level = reprise_create_field("level", basin, REPRISE_DOUBLE, 1);
  for (int step = 1; step <= 5; ++step) {
    char path[32];
    snprintf(path, sizeof path, "snapshot_%d.nc", step);
    for (size_t t = 0; t < 4; ++t)
      REPRISE_LAUNCH(raise_task, REPRISE_ACCESSES({level, basin->tiles[t], REPRISE_READ_WRITE}));
    REPRISE_LAUNCH(snapshot_task, REPRISE_ACCESSES({level, basin->whole, REPRISE_READ}), .output_path = path);

    struct stat status;
    if (argument_count > 1 && strcmp(arguments[1], "stat") == 0) stat(path, &status);  // Waits without the lock.
    int file;
    double values[cell_count];
    reprise_lock_library("netcdf");  // No call of the runtime until the unlock.
    check_status(nc_open(path, NC_NOWRITE, &file));
    check_status(nc_get_var_double(file, 0, values));
    check_status(nc_close(file));
    reprise_unlock_library();
    printf("step %d level %g\n", step, values[cell_count - 1]);
  }
}
