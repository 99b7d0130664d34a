#define _GNU_SOURCE
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  struct stat status;
  if (arguments[1][0] == '1') return stat(".", &status) != 0;
  if (unshare(CLONE_NEWNS) != 0 || mount("", "/", "", MS_REC | MS_PRIVATE, "") != 0) return 2;
  if (mount("none", "/proc", "tmpfs", 0, "") != 0) return 2;
  return stat(".", &status) != 0;
}
