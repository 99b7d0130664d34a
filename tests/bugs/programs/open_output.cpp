// A task leaves its output open: as a C stream with the argument "stream", and otherwise as a static std::ofstream.
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <reprise/reprise.hpp>

void write_report(bool is_stream, reprise::OutputFile file) {
  static std::ofstream report;
  if (is_stream) {
    std::fputs("42\n", std::fopen(file.staging_path, "w"));
    return;
  }
  report.open(file.staging_path);
  report << "42\n";
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  runtime.launch<write_report>(std::string(arguments[1]) == "stream", "report.txt");
  runtime.wait(runtime.request_checkpoint());
  std::puts("saved");
  std::fflush(stdout);
  sleep(1);
}
