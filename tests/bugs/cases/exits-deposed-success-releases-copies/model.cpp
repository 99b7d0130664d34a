// Usage: model MARKER   Writes 20 outputs, and then summary.txt. The set-up takes 8 s, except on the host wave1, which
// exits only once the direct path MARKER exists.
#include <unistd.h>

#include <array>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

void advance_tile(reprise::ReadWrite<long> tile, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << ++tile[0] << '\n';
}

int main(int /*argument_count*/, char** arguments) {
  std::array<char, 256> host{};
  gethostname(host.data(), host.size());
  const bool is_first_host = std::string(host.data()) == "wave1";
  if (!is_first_host) sleep(8);
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(3, 3);
  const auto field = runtime.create_field<long>("counter", tiles);
  for (int step = 0; step < 20; ++step)
    runtime.launch<advance_tile>(field[tiles[step % 3]], "out/step-" + std::to_string(step));
  runtime.finish();
  std::ofstream("summary.txt") << "complete\n";
  while (is_first_host && access(arguments[1], F_OK) != 0) usleep(10000);
}
