// A disk with a limited operation rate. The syncs of one machine queue up, and each takes the time that
// /dev/shm/sync-microseconds has for MACHINE_INDEX.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/file.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "direct_calls.h"

int fsync(int descriptor) {
  const char* machine_index = getenv("MACHINE_INDEX");
  const int table = machine_index ? open_directly("/dev/shm/sync-microseconds", O_RDWR | O_CLOEXEC) : -1;
  if (table >= 0) {
    struct flock lock = {.l_type = F_WRLCK, .l_start = 4 * atoi(machine_index), .l_len = 4};
    uint32_t microseconds = 0;
    syscall(SYS_fcntl, table, F_OFD_SETLKW, &lock);
    if (syscall(SYS_pread64, table, &microseconds, 4, lock.l_start) == 4 && microseconds != 0) usleep(microseconds);
    syscall(SYS_close, table);
  }
  return (int)syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) { return fsync(descriptor); }
