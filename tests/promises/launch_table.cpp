#include "launch_table.hpp"

#include <algorithm>
#include <numeric>
#include <random>

namespace promises {
namespace {

using reprise::Privilege;

constexpr std::size_t variant_count = 200;

class TableBuilder {
 public:
  TableBuilder(std::size_t tile_count, std::uint64_t seed) : tile_count_(tile_count), random_(seed) {}

  LaunchTable build_table() {
    for (std::size_t source = 0; source < 2; ++source) {
      table_.stencil.at(source) = add_tile_loop([&](std::size_t tile) {
        return LaunchDescription{{{source, Privilege::read, {draw_neighbours(tile)}},
                                  {2, Privilege::read, {get_window(tile, 0, tile_size)}},
                                  {1 - source, Privilege::write, {get_window(tile, 0, tile_size)}}},
                                 0,
                                 true};
      });
    }
    table_.scatter = add_tile_loop([&](std::size_t tile) {
      const std::array privileges{Privilege::sum, Privilege::sum, Privilege::sum, Privilege::min, Privilege::max};
      return LaunchDescription{{{1, Privilege::read, {get_window(tile, 0, tile_size)}},
                                {3, privileges.at(random_() % privileges.size()), {draw_neighbours(tile)}}}};
    });
    table_.update = add_tile_loop([&](std::size_t tile) {
      return LaunchDescription{{{2, Privilege::read, {get_window(tile, 2, 3)}},
                                {3, Privilege::read_write, {get_window(tile, 0, tile_size)}}}};
    });
    add_variants();
    table_.unaligned = {add_index_launch(3, 2), 1};
    table_.temporary = {add_index_launch(3, temporary_field), 2};
    add_index_launch(temporary_field, 0);
    table_.output = add_tile_loop([&](std::size_t tile) {
      return LaunchDescription{{{0, Privilege::read, {get_window(tile, 1, 2 * tile_size)}}}};
    });
    add_large_field_launches();
    table_.forcing = {add_index_launch(forcing_field, 2), 1};
    return table_;
  }

 private:
  /// `size` consecutive indices from `offset` within `tile`, modulo the element count.
  [[nodiscard]] Indices get_window(std::size_t tile, std::size_t offset, std::size_t size) const {
    Indices indices(size);
    for (std::size_t index = 0; index < size; ++index) {
      indices[index] = (tile * tile_size + offset + index) % (tile_count_ * tile_size);
    }
    return indices;
  }

  /// Distinct indices in random order, from `tile` and the two adjacent tiles.
  Indices draw_neighbours(std::size_t tile) {
    Indices indices = get_window(tile + tile_count_ - 1, 0, 3 * tile_size);
    std::shuffle(indices.begin(), indices.end(), random_);
    indices.resize(tile_size);
    return indices;
  }

  template <class Describe>
  LaunchRange add_tile_loop(Describe describe_launch) {
    const LaunchRange range{table_.launches.size(), tile_count_};
    for (std::size_t tile = 0; tile < tile_count_; ++tile) table_.launches.push_back(describe_launch(tile));
    return range;
  }

  /// The written subsets cross tile boundaries, and that of every fourth point overlaps its successor's.
  std::size_t add_index_launch(std::size_t source, std::size_t target) {
    LaunchDescription launch{{{source, Privilege::read, {}}, {target, Privilege::read_write, {}}}, 1, false, true};
    for (std::size_t tile = 0; tile < tile_count_; ++tile) {
      launch.accesses[0].subsets.push_back(draw_neighbours(tile));
      launch.accesses[1].subsets.push_back(get_window(tile, 2, tile_size + (tile % 4 == 0 ? 2 : 0)));
    }
    table_.launches.push_back(launch);
    return table_.launches.size() - 1;
  }

  void add_large_field_launches() {
    const auto describe_access = [](Privilege privilege, Indices indices) {
      for (std::size_t& index : indices) index *= large_field_stride;
      return LaunchDescription{{{large_field, privilege, {indices}}}};
    };
    table_.large_reads = add_tile_loop(
        [&](std::size_t tile) { return describe_access(Privilege::read, get_window(tile, 0, tile_size)); });
    table_.large_writes = add_tile_loop([&](std::size_t tile) {
      const std::array privileges{Privilege::write, Privilege::read_write, Privilege::sum};
      return describe_access(privileges.at(tile % privileges.size()), draw_neighbours(tile));
    });
  }

  void add_variants() {
    const std::size_t original_count = table_.launches.size();
    for (std::size_t index = 0; index < variant_count; ++index) {
      const std::size_t original = random_() % original_count;
      LaunchDescription launch = table_.launches[original];
      change_attribute(launch);
      table_.variants.push_back({original, table_.launches.size()});
      table_.launches.push_back(launch);
    }
  }

  void change_attribute(LaunchDescription& launch) {
    AccessDescription& input = launch.accesses.front();
    AccessDescription& output = launch.accesses.back();
    switch (random_() % 7) {
      case 0:
        input.subsets = {draw_neighbours(random_() % tile_count_)};
        break;
      case 1:
        output.subsets = {draw_neighbours(random_() % tile_count_)};
        break;
      case 2:
        input.field = output.field == 3 ? 0 : 3;
        break;
      case 3:
        output.privilege = output.privilege == Privilege::sum ? Privilege::read_write : Privilege::sum;
        break;
      case 4:
        launch.function = 1 - launch.function;
        break;
      case 5:
        launch.has_future = !launch.has_future;
        break;
      default:
        launch.has_placement = true;
    }
  }

  std::size_t tile_count_;
  std::mt19937_64 random_;
  LaunchTable table_;
};

}  // namespace

LaunchTable create_launch_table(std::size_t tile_count, std::uint64_t seed) {
  return TableBuilder(tile_count, seed).build_table();
}

nlohmann::json describe_launches(const LaunchTable& table) {
  const std::array privilege_names{"read", "write", "read_write", "sum", "min", "max"};
  nlohmann::json launches = nlohmann::json::array();
  for (const LaunchDescription& launch : table.launches) {
    nlohmann::json accesses = nlohmann::json::array();
    for (const AccessDescription& access : launch.accesses) {
      accesses.push_back(
          {access.field, privilege_names.at(static_cast<std::size_t>(access.privilege)), access.subsets});
    }
    launches.push_back({{"function", launch.function}, {"has_future", launch.has_future}, {"accesses", accesses}});
  }
  return launches;
}

}  // namespace promises
