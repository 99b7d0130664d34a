// Usage: model none|file|store VALUE. Saves a field as a file and as a store, and requests a checkpoint. Unless VALUE
// is 0, it then assigns that to one element and saves both again. Otherwise it prints that element from the source.
#include <cstdio>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

constexpr std::size_t element_count = 100'000;
constexpr std::size_t changed_index = 20'000;

void set_element(reprise::ReadWrite<std::int8_t> field, int value) {
  field[changed_index] = static_cast<std::int8_t>(value);
}
int get_element(reprise::Read<std::int8_t> field) { return field[changed_index]; }
void write_field(reprise::Read<std::int8_t> field, reprise::OutputFile file) {
  std::ofstream stream(file.staging_path);
  for (const std::int8_t value : field) stream.put(value);
}

int main(int, char** arguments) {
  const std::string source = arguments[1];
  const int value = std::stoi(arguments[2]);
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(element_count, 1);
  const auto field = runtime.create_field<std::int8_t>("field", tiles);
  const auto save_field = [&] {
    runtime.launch<write_field>(field[tiles[0]], "field.bin");
    runtime.save_fields("field.zarr", {{"field", field}});
  };
  save_field();
  runtime.wait(runtime.request_checkpoint());
  if (value != 0) {
    runtime.launch<set_element>(field[tiles[0]], value);
    save_field();
  } else if (source == "file") {
    std::printf("%d\n", std::ifstream("field.bin").seekg(changed_index).get());
  } else if (source == "store") {
    runtime.load_fields("field.zarr", {{"field", field}});
    std::printf("%d\n", runtime.wait(runtime.launch<get_element>(field[tiles[0]])));
  }
}
