// Usage: rebuilt_model FLAG_PATH. Saves a checkpoint, waits until FLAG_PATH exists, and prints VALUE.
#include <unistd.h>

#include <cstdio>
#include <reprise/reprise.hpp>

#ifndef VALUE
#define VALUE 1
#endif

int get_value() { return VALUE; }

int main(int, char** arguments) {
  reprise::Runtime runtime;
  runtime.launch<get_value>();
  runtime.wait(runtime.request_checkpoint());
  while (access(arguments[1], F_OK) != 0) usleep(10'000);
  std::printf("%d\n", runtime.wait(runtime.launch<get_value>()));
}
