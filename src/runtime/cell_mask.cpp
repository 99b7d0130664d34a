#include "runtime/cell_mask.hpp"

#include <algorithm>
#include <cstring>
#include <nlohmann/json.hpp>

#include "reprise/error.hpp"

namespace reprise::storage {
namespace {

/// Calls `visit(cell count, is_omitted)` for consecutive runs of `cells`.
template <class Visitor>
void for_each_cell_run(const CellMask& mask, ElementRange cells, const Visitor& visit) {
  const auto find_coordinate = [](const std::vector<std::size_t>& cuts, std::size_t cell) {
    return static_cast<std::size_t>(std::ranges::upper_bound(cuts, cell) - cuts.begin() - 1);
  };
  while (cells.begin < cells.end) {
    const std::size_t x = cells.begin % mask.x_cuts.back();
    const std::size_t tile_x = find_coordinate(mask.x_cuts, x);
    const std::size_t tile_y = find_coordinate(mask.y_cuts, cells.begin / mask.x_cuts.back() % mask.y_cuts.back());
    const std::size_t count = std::min(mask.x_cuts[tile_x + 1] - x, cells.end - cells.begin);
    visit(count, mask.omitted_tiles[tile_x + (mask.x_cuts.size() - 1) * tile_y] != 0);
    cells.begin += count;
  }
}

}  // namespace

CellMask CellMask::create_for_grid(const GhostLayout& grid, std::string fill_value) {
  const std::vector<std::uint8_t>& omitted_tiles = grid.get_variant().omitted_tiles;
  return {{grid.get_cuts(0).begin(), grid.get_cuts(0).end()},
          {grid.get_cuts(1).begin(), grid.get_cuts(1).end()},
          {omitted_tiles.begin(), omitted_tiles.end()},
          fill_value.empty() ? std::string(1, '\0') : std::move(fill_value)};
}

std::string CellMask::format_attribute(std::size_t element_size) const {
  std::vector<std::size_t> run_lengths{0};
  for (const char is_omitted : omitted_tiles) {
    if ((is_omitted != 0) != (run_lengths.size() % 2 == 0)) run_lengths.push_back(0);
    ++run_lengths.back();
  }
  return nlohmann::json{{"x_cuts", x_cuts},
                        {"y_cuts", y_cuts},
                        {"run_lengths", run_lengths},
                        {"element_size", element_size},
                        {"fill_bytes", std::vector<std::uint8_t>(fill_value.begin(), fill_value.end())}}
      .dump();
}

std::optional<CellMask> CellMask::parse_attribute(std::string_view text, std::size_t element_size) try {
  const auto document = nlohmann::json::parse(text);
  if (document.at("element_size") != element_size) return std::nullopt;
  const auto fill_bytes = document.at("fill_bytes").get<std::vector<std::uint8_t>>();
  if (fill_bytes.empty()) throw Error("fill_bytes is empty");
  CellMask mask{document.at("x_cuts"), document.at("y_cuts"), {}, {fill_bytes.begin(), fill_bytes.end()}};
  for (const std::vector<std::size_t>* cuts : {&mask.x_cuts, &mask.y_cuts}) {
    if (cuts->size() < 2 || cuts->front() != 0 ||
        std::ranges::adjacent_find(*cuts, std::greater_equal()) != cuts->end())
      throw Error("the cuts do not ascend from 0");
  }
  const std::size_t tile_count = (mask.x_cuts.size() - 1) * (mask.y_cuts.size() - 1);
  bool is_omitted = true;
  for (const std::size_t length : document.at("run_lengths").get<std::vector<std::size_t>>()) {
    if (length > tile_count - mask.omitted_tiles.size()) throw Error("the runs have more tiles than the cuts");
    is_omitted = !is_omitted;
    mask.omitted_tiles.append(length, is_omitted ? 1 : 0);
  }
  if (mask.omitted_tiles.size() != tile_count) throw Error("the runs have fewer tiles than the cuts");
  return mask;
} catch (const std::exception& error) {
  throw Error(std::string("the attribute with the omitted tiles is invalid: ") + error.what());
}

std::vector<std::byte> CellMask::find_filled_cells(std::span<const ElementRange> cells,
                                                   std::span<const std::byte> values, std::size_t element_size) const {
  std::string filled_element;
  while (filled_element.size() < element_size) filled_element += fill_value;
  std::vector<std::byte> flags;
  for (const ElementRange range : cells) {
    for_each_cell_run(*this, range, [&](std::size_t count, bool is_omitted) {
      for (; count != 0; --count) {
        const std::byte* element = &values[flags.size() * element_size];
        flags.push_back(is_omitted && std::memcmp(element, filled_element.data(), element_size) == 0 ? std::byte{1}
                                                                                                     : std::byte{0});
      }
    });
  }
  return flags;
}

std::string CellMask::expand_elements(ElementRange cells, std::string_view elements, std::size_t element_size) const {
  std::string values;
  values.reserve((cells.end - cells.begin) * element_size);
  for_each_cell_run(*this, cells, [&](std::size_t count, bool is_omitted) {
    const std::size_t end = values.size() + count * element_size;
    while (is_omitted && values.size() < end) values += fill_value;
    if (is_omitted) return;
    values += elements.substr(0, count * element_size);
    elements.remove_prefix(count * element_size);
  });
  return values;
}

void CellMask::select_elements(std::span<const ElementRange> cells, std::span<const std::byte> values,
                               std::size_t element_size, std::span<std::byte> elements) const {
  auto destination = elements.begin();
  for (const ElementRange range : cells) {
    for_each_cell_run(*this, range, [&](std::size_t count, bool is_omitted) {
      if (!is_omitted) destination = std::ranges::copy(values.first(count * element_size), destination).out;
      values = values.subspan(count * element_size);
    });
  }
}

}  // namespace reprise::storage
