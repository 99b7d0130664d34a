#pragma once

#include <sys/syscall.h>

/// Opens `path` without the C library, whose syscall() also goes through the file layer, so that it is no input of the
/// run. Returns a descriptor, or the negated error number.
static inline int open_directly(const char* path, long flags) {
  long result = SYS_open;
  __asm__ volatile("syscall" : "+a"(result) : "D"(path), "S"(flags), "d"(0644L) : "rcx", "r11", "memory");
  return (int)result;
}
