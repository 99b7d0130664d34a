// Assigns every member of every cell through a write-discard view.
// Usage: cell_model trigger|control
#include <cstdint>
#include <cstdio>
#include <reprise/reprise.hpp>
#include <string>

namespace {

constexpr std::size_t tile_count = 2;

template <class Flag>
struct Cell {
  double depth;
  Flag is_wet;
};

template <class Flag>
void initialize_cells(reprise::WriteDiscard<Cell<Flag>> cells) {
  for (Cell<Flag>& cell : cells) {
    cell.depth = 12.5;
    cell.is_wet = 1;
  }
}

template <class Flag>
void run_model() {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(16, tile_count);
  const auto cells = runtime.create_field<Cell<Flag>>("cells", tiles);
  runtime.launch_index<initialize_cells<Flag>>(tile_count, cells[tiles]);
  std::printf("checksum %lx\n", runtime.compute_checksum());
}

}  // namespace

int main(int, char** arguments) {
  std::string(arguments[1]) == "trigger" ? run_model<std::int32_t>() : run_model<std::int64_t>();
}
