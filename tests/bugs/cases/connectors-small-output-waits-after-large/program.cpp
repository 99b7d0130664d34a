// Writes restart.bin, whose size in MiB is the argument, and then summary.txt with 3 bytes.
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

void write_restart_file(reprise::OutputFile output, int mebibyte_count) {
  std::ofstream file(output.staging_path);
  file.exceptions(std::ios::failbit | std::ios::badbit);
  const std::string block(std::size_t{1} << 20, 'x');
  for (int index = 0; index < mebibyte_count; ++index) file << block;
  file.close();
}

void write_summary(reprise::OutputFile output) { std::ofstream(output.staging_path) << "42\n"; }

int main(int, char** arguments) {
  reprise::Runtime runtime;
  runtime.launch<write_restart_file>(std::string("restart.bin"), std::stoi(arguments[1]));
  runtime.launch<write_summary>(std::string("summary.txt"));
}
