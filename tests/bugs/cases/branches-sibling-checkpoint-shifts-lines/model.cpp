// Usage: model BRANCH_NAME LINES_PER_STEP STEP_COUNT. Requests the checkpoint "spin-up" after step 2, and BRANCH_NAME
// after step 4, within an unterminated line.
#include <cstdio>
#include <reprise/reprise.hpp>
#include <string>

int square(int value) { return value * value; }

int main(int, char** arguments) {
  reprise::Runtime runtime;
  for (int step = 1; step <= std::stoi(arguments[3]); ++step) {
    const char* name = step <= 2 ? "spin-up" : arguments[1];
    const int line_count = step <= 2 ? 1 : std::stoi(arguments[2]);
    for (int index = 0; index < line_count; ++index) std::printf("step %d, line %d\n", step, index);
    std::printf("%s: ", name);
    const int result = runtime.wait(runtime.launch<square>(step));
    if (step == 2 || step == 4) runtime.wait(runtime.request_checkpoint(name));
    std::printf("%d\n", result);
  }
}
