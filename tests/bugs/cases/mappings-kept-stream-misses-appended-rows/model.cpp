#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>
#include <string>

int read_next_row(bool is_control) {
  static std::FILE* const file = std::fopen("wind.txt", "r");
  char text[16] = "";
  const bool is_read = is_control ? std::fgets(text, 16, file) != nullptr : std::fscanf(file, "%15s", text) == 1;
  return is_read ? std::atoi(text) : -1;
}

int main(int, char** arguments) {
  std::FILE* writer = std::fopen("wind.txt", "w");
  reprise::Runtime runtime;
  for (int step = 1; step <= 4; ++step) {
    std::fprintf(writer, "%d\n", step);
    std::fflush(writer);
    std::printf("%d ", runtime.wait(runtime.launch<read_next_row>(std::string(arguments[1]) == "control")));
  }
  std::printf("\n");
}
