#include <reprise/reprise.h>

int main(void) {
  reprise_initialize();
  reprise_report_progress(3, 8);
  reprise_finish();
  return 0;
}
