// Usage: model GATE_FIFO   Prints 3 parts of 10,000 lines. After each, it reports that and reads a byte of GATE_FIFO.
#include <cstdio>
#include <reprise/reprise.hpp>

int main(int /*argument_count*/, char** arguments) {
  std::FILE* gate = std::fopen(arguments[1], "r");
  reprise::Runtime runtime;
  for (int part = 0; part < 3; ++part) {
    for (int row = 0; row < 10000; ++row) std::printf("part %d row %d\n", part, row);
    if (part == 2) runtime.wait(runtime.request_checkpoint());
    std::fprintf(stderr, "part %d is printed\n", part);
    std::fgetc(gate);
  }
}
