// Path calls that the file layer cannot see. They return a negated error number if they fail.
#pragma once

#include <sys/syscall.h>

static inline int call_directly(long number, const char* path, long first, long second) {
  __asm__ volatile("syscall" : "+a"(number) : "D"(path), "S"(first), "d"(second) : "rcx", "r11", "memory");
  return (int)number;
}

static inline int open_directly(const char* path, long flags) { return call_directly(SYS_open, path, flags, 0644); }
static inline int create_directory_directly(const char* path) { return call_directly(SYS_mkdir, path, 0700, 0); }
