#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>

#include "explain/formatting.hpp"
#include "explain/report.hpp"

namespace reprise::explain {
namespace {

Section create_load_section(const nlohmann::json& intervals) {
  constexpr std::array bars{"▁", "▂", "▃", "▄", "▅", "▆", "▇", "█"};
  struct Node {
    std::size_t index = 0;
    double task_seconds = 0;
    std::string chart;
  };
  std::vector<Node> nodes(intervals.front().at("task_percentages").size());
  double seconds = 0;
  for (const auto& interval : intervals) {
    const double start_seconds = std::exchange(seconds, interval.at("end_seconds").get<double>());
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      const auto percentage = interval.at("task_percentages").at(index).get<std::size_t>();
      nodes[index].index = index;
      nodes[index].task_seconds += (seconds - start_seconds) * static_cast<double>(percentage) / 100;
      nodes[index].chart += bars.at(percentage * bars.size() / 101);
    }
  }
  std::ranges::stable_sort(nodes, std::greater(), &Node::task_seconds);
  Section section{"Load of each node", {}, {"node", "in tasks", "over time"}, 2};
  section.paragraphs.push_back(fmt::format(
      "The share of its time that each node spent in tasks, over the {} since the program last started or recovered.",
      format_duration(1e9 * seconds)));
  for (const Node& node : nodes)
    section.add_row(std::to_string(node.index), format_percentage(node.task_seconds, seconds), node.chart);
  return section;
}

Section create_migration_section(const nlohmann::json& migrations, std::uint64_t migration_count) {
  Section section{"Migrations", {}, {"time", "after task", "tiles", "bytes", "duration"}, 5};
  section.paragraphs.push_back(migration_count == 0 ? "No tile has moved."
                                                    : "Tiles have moved " + format_count(migration_count) + " times.");
  if (migration_count > migrations.size()) {
    section.paragraphs.push_back("These are the last " + format_count(migrations.size()) + ".");
  }
  for (const auto& migration : migrations) {
    section.add_row(format_duration(1e9 * migration.at("time_seconds").get<double>()),
                    format_count(migration.at("task_position")), format_count(migration.at("tile_count")),
                    format_count(migration.at("bytes")), format_duration(1e9 * migration.at("seconds").get<double>()));
  }
  return section;
}

}  // namespace

std::vector<Section> create_placement_sections(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file) return {};
  const auto history = nlohmann::json::parse(file);
  if (history.at("intervals").empty()) return {};
  return {create_load_section(history.at("intervals")),
          create_migration_section(history.at("migrations"), history.at("migration_count"))};
}

}  // namespace reprise::explain
