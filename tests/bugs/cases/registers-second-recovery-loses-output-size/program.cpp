// Looks up the size of an output, and writes it again after a checkpoint. The argument is the directory of the gates.
#include <reprise/reprise.hpp>

#include <unistd.h>
#include <chrono>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <thread>

static void write_dump(reprise::OutputFile file) { std::ofstream(file.staging_path) << "dump\n"; }
static int wait_for_gate(std::string_view path) {
  std::ofstream(std::string(path) + ".arrival") << getpid() << '\n';
  while (access(std::string(path).c_str(), F_OK) != 0) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  return 0;
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  runtime.launch<write_dump>("dumps/restart.txt");
  std::error_code error;
  const long size = std::filesystem::file_size("dumps/restart.txt", error);
  runtime.wait(runtime.request_checkpoint());
  runtime.launch<write_dump>("dumps/restart.txt");
  runtime.wait(runtime.launch<wait_for_gate>(std::string(arguments[1]) + "/first"));
  runtime.wait(runtime.request_checkpoint());
  runtime.wait(runtime.launch<wait_for_gate>(std::string(arguments[1]) + "/second"));
  std::printf("the size was %ld\n", size);
}
