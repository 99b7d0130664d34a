// Makes an output private, requests a checkpoint, writes it again, copies its mode to mode.txt, and removes it.
// Usage: model [pause]   With `pause`, it then waits for a signal.
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

void write_state(reprise::ReadWrite<long> level, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << ++level[0];
}

int main(int argument_count, char**) {
  const std::string path = "state.txt";
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(1, 1);
  const auto level = runtime.create_field<long>("level", tiles);
  runtime.launch<write_state>(level[tiles[0]], path);
  chmod(path.c_str(), 0600);
  runtime.wait(runtime.request_checkpoint());
  runtime.launch<write_state>(level[tiles[0]], path);
  struct stat status {};
  stat(path.c_str(), &status);
  std::ofstream("mode.txt") << std::oct << (status.st_mode & 0777);
  std::remove(path.c_str());
  if (argument_count == 1) return 0;
  std::fputs("paused\n", stderr);
  for (;;) pause();
}
