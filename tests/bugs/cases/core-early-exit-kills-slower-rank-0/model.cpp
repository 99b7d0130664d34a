// Usage: model EXIT_DELAY_SECONDS   Saves a dump and calls exit(3) while its Runtime exists. Only the process that
// writes the real file takes EXIT_DELAY_SECONDS for it, as on a slow file system.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>
#include <string>

double raise_level(reprise::ReadWrite<double> tile) { return tile[0] += 1; }

bool is_private_copy(std::FILE* stream) {
  std::string location(4096, '\0');
  const std::string link = "/proc/self/fd/" + std::to_string(fileno(stream));
  return readlink(link.c_str(), location.data(), location.size()) > 0 &&
         location.find("/private-files/") != std::string::npos;
}

int main(int /*argument_count*/, char** arguments) {
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(8, 8);
  const auto field = runtime.create_field<double>("level", tiles);
  while (runtime.wait(runtime.reduce(reprise::Reduction::max, runtime.launch_index<raise_level>(8, field[tiles]))) < 50)
    continue;
  std::FILE* stream = std::fopen("dump.txt", "w");
  if (!is_private_copy(stream)) sleep(std::atoi(arguments[1]));
  std::fputs("unstable\n", stream);
  std::fclose(stream);
  std::puts("unstable");
  std::exit(3);
}
