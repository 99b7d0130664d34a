// Resets the level of each cell in a task that declares that it assigns every element.
// Usage: cell_model trigger|control
#include <cstdint>
#include <cstdio>
#include <reprise/reprise.hpp>
#include <string>
#include <vector>

namespace {

struct Cell {
  double level;
  std::int64_t wet_step_count;
};

void reset_cells(reprise::WriteDiscard<Cell> cells, bool should_reset_count) {
  for (Cell& cell : cells) {
    cell.level = 1;
    if (should_reset_count) cell.wet_step_count = 0;
  }
}

}  // namespace

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(8, 2);
  const auto cells = runtime.create_field<Cell>("cells", tiles);
  runtime.write(cells[tiles.get_whole()], std::vector<Cell>(8, {2, 7}));
  runtime.launch<reset_cells>(cells[tiles.get_whole()], std::string(arguments[1]) == "control");
  for (const Cell cell : runtime.read(cells[tiles.get_whole()]))
    std::printf("%g %ld\n", cell.level, cell.wet_step_count);
}
