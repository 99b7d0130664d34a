// A library with a function of its own that has the name of a BSD extension in the C library.
#include <stdio.h>

int warning_count = 0;

#ifdef HAS_OTHER_NAME
#define warn count_warning
#endif

void warn(const char* message) {
  ++warning_count;
  printf("limiter: %s\n", message);
}

double limit_depth(double depth) {
  if (depth >= 0) return depth;
  warn("negative depth");
  return 0;
}
