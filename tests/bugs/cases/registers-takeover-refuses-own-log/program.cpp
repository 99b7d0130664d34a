// Appends a row to a new log. Tasks wait for the files `first` and `second` in the directory of the argument.
#include <reprise/reprise.hpp>

#include <unistd.h>
#include <chrono>
#include <fstream>
#include <thread>

static int wait_for_gate(std::string_view path) {
  std::ofstream(std::string(path) + ".arrival") << getpid() << '\n';
  while (access(std::string(path).c_str(), F_OK) != 0) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  return 0;
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  runtime.wait(runtime.request_checkpoint());
  runtime.wait(runtime.launch<wait_for_gate>(std::string(arguments[1]) + "/first"));
  std::ofstream("history.log", std::ios::app) << "row\n";
  runtime.wait(runtime.launch<wait_for_gate>(std::string(arguments[1]) + "/second"));
}
