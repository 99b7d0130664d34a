// Launches tasks whose names, fields and call sites hold markup, control characters and invalid UTF-8. With the
// argument "fail", its last task throws.
#include <array>
#include <stdexcept>
#include <string>

#include "reprise/reprise.hpp"

int main(int argument_count, char** arguments) {
  static const std::string text = "<img src=x onerror=\"document.title='run'\">&amp;\x1b[2J\xff{}";
  static const std::string file = "model/<i>library/" + text + ".cpp";
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(8, 8);
  const std::array fields{runtime.create_field<int>("depth", tiles), runtime.create_field<int>(text, tiles)};
  const reprise::TaskType& task = runtime.define_task(text, [](const reprise::TaskContext&) {});
  for (int step = 0; step < 200; ++step) {
    for (std::size_t tile = 0; tile < 8; ++tile) {
      const reprise::DynamicAccess access{fields.at(step == 150 && tile == 3 ? 1 : 0).handle, tiles[tile].handle,
                                          reprise::Privilege::write};
      runtime.launch_dynamic(task, {.accesses = {&access, 1}}, {file.c_str(), 7});
    }
  }
  runtime.compute_checksum();
  if (argument_count > 1 && std::string(arguments[1]) == "fail") {
    runtime.launch_dynamic(
        runtime.define_task("fail", [](const reprise::TaskContext&) { throw std::runtime_error("as requested"); }), {});
  }
}
