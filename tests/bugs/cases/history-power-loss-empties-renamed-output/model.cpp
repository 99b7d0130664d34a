// A task writes DIRECTORY/result.new. main checks its content and renames it to result.txt. Usage: model DIRECTORY
#include <filesystem>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

void write_level(reprise::Read<long> level, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << "level " << level[0] << '\n';
}

int main(int, char** arguments) {
  const std::string directory = arguments[1];
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<long>("level", tiles);
  runtime.launch<write_level>(level[tiles[0]], directory + "/result.new");
  std::string word;
  std::ifstream(directory + "/result.new") >> word;
  if (word != "level") return 3;
  std::filesystem::rename(directory + "/result.new", directory + "/result.txt");
  runtime.wait(runtime.request_checkpoint());
}
