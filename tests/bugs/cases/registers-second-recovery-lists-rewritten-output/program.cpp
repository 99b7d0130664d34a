// Counts its outputs, and later writes restart.txt twice. The argument is the path of a gate file.
#include <reprise/reprise.hpp>

#include <unistd.h>
#include <chrono>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <thread>

static void write_dump(reprise::OutputFile file) { std::ofstream(file.staging_path) << "dump\n"; }
static int wait_for_gate(std::string_view path) {
  while (access(std::string(path).c_str(), F_OK) != 0) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  return 0;
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  runtime.launch<write_dump>("dumps/initial.txt");
  const long dump_count = std::distance(std::filesystem::directory_iterator("dumps"), {});
  runtime.launch<write_dump>("dumps/restart.txt");
  runtime.launch<write_dump>("dumps/snapshot.txt");
  runtime.launch<write_dump>("dumps/restart.txt");
  runtime.wait(runtime.request_checkpoint());
  std::printf("saved\n");
  std::fflush(stdout);
  runtime.wait(runtime.launch<wait_for_gate>(arguments[1]));
  std::printf("the listing had %ld entries\n", dump_count);
}
