#include <stdio.h>

extern int warning_count;
double limit_depth(double depth);

int main(void) {
  printf("depth %g\n", limit_depth(-1));
  printf("%d warnings\n", warning_count);
}
