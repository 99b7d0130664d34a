#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <mutex>
#include <reprise/reprise.hpp>
#include <string>
#include <vector>

std::FILE* wind_file;

int read_wind(bool is_control) {
  static std::mutex mutex;
  usleep(200'000);
  const std::scoped_lock lock(mutex);
  std::fflush(wind_file);
  std::rewind(wind_file);
  char text[16] = "";
  const bool is_read =
      is_control ? std::fgets(text, 16, wind_file) != nullptr : std::fscanf(wind_file, "%15s", text) == 1;
  return is_read ? std::atoi(text) : -1;
}

int main(int, char** arguments) {
  std::FILE* writer = std::fopen("wind.txt", "w");
  wind_file = std::fopen("wind.txt", "r");
  reprise::Runtime runtime;
  std::vector<reprise::Future<int>> futures;
  for (int step = 1; step <= 4; ++step) {
    std::rewind(writer);
    std::fprintf(writer, "%d\n", step);
    std::fflush(writer);
    futures.push_back(runtime.launch<read_wind>(std::string(arguments[1]) == "control"));
  }
  for (const auto& future : futures) std::printf("%d ", runtime.wait(future));
  std::printf("\n");
}
