// Usage: open_output stream|ofstream|mapping [keep|close]. A task writes its output in that way.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <fstream>
#include <reprise/reprise.hpp>

void write_stream(bool should_close, reprise::OutputFile file) {
  std::FILE* stream = std::fopen(file.staging_path, "w");
  std::fputs("42\n", stream);
  if (should_close) std::fclose(stream);
}

void write_static_ofstream(bool should_close, reprise::OutputFile file) {
  static std::ofstream report;
  report.open(file.staging_path);
  report << "42\n";
  if (should_close) report.close();
}

/// Closes the descriptor, but keeps the mapping.
void write_mapping(reprise::OutputFile file) {
  const int descriptor = open(file.staging_path, O_RDWR | O_CREAT, 0666);
  if (ftruncate(descriptor, 3) != 0) throw std::runtime_error("cannot extend the file");
  std::memcpy(mmap(nullptr, 3, PROT_WRITE, MAP_SHARED, descriptor, 0), "42\n", 3);
  close(descriptor);
}

int main(int argument_count, char** arguments) {
  reprise::Runtime runtime;
  const std::string method = arguments[1];
  const bool should_close = std::string(arguments[argument_count - 1]) == "close";
  if (method == "stream") runtime.launch<write_stream>(should_close, "report.txt");
  if (method == "ofstream") runtime.launch<write_static_ofstream>(should_close, "report.txt");
  if (method == "mapping") runtime.launch<write_mapping>("report.txt");
  runtime.wait(runtime.request_checkpoint());
  std::puts("saved");
  std::fflush(stdout);
  if (method == "mapping") sleep(1);
}
