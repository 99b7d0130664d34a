// A task writes an output file. It compresses its data on a helper thread for 4 s, and joins that thread.
// Usage: model USES_THREAD
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <reprise/reprise.hpp>
#include <thread>

void write_level(reprise::Read<long> level, bool uses_thread, reprise::OutputFile file) {
  const auto compress = [] { sleep(4); };
  uses_thread ? std::thread(compress).join() : compress();
  std::ofstream(file.staging_path) << level[0] << '\n';
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<long>("level", tiles);
  runtime.launch<write_level>(level[tiles[0]], std::atoi(arguments[1]) != 0, std::string("level.txt"));
  std::printf("%ju bytes\n", std::filesystem::file_size("level.txt"));
}
