// Fails unless each launch through the C API advances the stream position that other threads read.
#include <cstdio>
#include <reprise/shared_runtime.hpp>

int main() {
  constexpr std::size_t tile_count = 16, launch_count = 1000 * tile_count;
  const reprise::SharedRuntime runtime;
  const reprise_partition* tiles = reprise_create_partition(tile_count, tile_count);
  const reprise_field level = reprise_create_field("level", tiles, REPRISE_DOUBLE, 1);
  reprise_access access{level, {}, REPRISE_READ_WRITE};
  reprise_launch_options options{};
  options.task_type = reprise_define_task("skip_tile", [](const reprise_task*) {});
  options.accesses = &access;
  options.access_count = 1;
  const auto& next_position = reprise::detail::IssueState::next_position;
  const std::uint64_t first_position = next_position;
  for (std::size_t index = 0; index < launch_count; ++index) {
    access.subset = tiles->tiles[index % tile_count];
    reprise_launch(&options);
    if (const std::size_t position_count = next_position - first_position; position_count != index + 1) {
      std::fprintf(stderr, "%zu launches have advanced next_position by %zu\n", index + 1, position_count);
      return 1;
    }
  }
}
