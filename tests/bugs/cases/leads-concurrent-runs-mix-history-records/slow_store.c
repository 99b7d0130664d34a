// A disk on which each sync of a directory of history.zarr takes 0.2 s.
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) {
  char link[64];
  char path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "work/history.zarr") != NULL) usleep(200000);
  return (int)syscall(SYS_fsync, descriptor);
}
