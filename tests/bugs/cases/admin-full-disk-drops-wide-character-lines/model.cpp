// Usage: model GATE_PATH   Writes three parts of 10,000 lines to log.txt with fwprintf. A checkpoint follows the
// second. Before each part, it prints "part N" on standard error and reads one byte from the FIFO at GATE_PATH.
#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <cwchar>
#include <reprise/reprise.hpp>

long advance_level(reprise::ReadWrite<long> level) { return ++level[0]; }

int main(int, char** arguments) {
  const int gate = open(arguments[1], O_RDONLY);
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(1, 1);
  const auto level = runtime.create_field<long>("level", tiles);
  std::FILE* log = std::fopen("log.txt", "w");
  for (int part = 0; part < 3; ++part) {
    std::fprintf(stderr, "part %d\n", part);
    if (char byte = 0; read(gate, &byte, 1) != 1) return 2;
    for (int line = 0; line < 10000; ++line) std::fwprintf(log, L"part %d line %d\n", part, line);
    runtime.wait(runtime.launch<advance_level>(level[tiles[0]]));
    if (part == 1) runtime.wait(runtime.request_checkpoint());
  }
}
