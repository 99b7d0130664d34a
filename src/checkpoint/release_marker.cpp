#include "checkpoint/release_marker.hpp"

#include <fmt/format.h>

#include <optional>
#include <regex>

#include "checkpoint/pack_file.hpp"

namespace reprise::storage {
namespace {

/// An empty file, so that a full disk can be relieved.
struct ReleaseMarker {
  ReleasePoint point;
  std::string run_id;  ///< Empty up to version 0.4.0, whose markers name only the epoch.

  [[nodiscard]] bool is_of_run(const std::string& id) const { return run_id.empty() || id.empty() || run_id == id; }
};

std::optional<ReleaseMarker> parse_marker_name(const std::string& name) {
  static const std::regex pattern(R"(released-outputs-(\d+)(?:-(\d+)-(\w*))?)");
  std::smatch match;
  if (!name.starts_with("released-") || !std::regex_match(name, match, pattern)) return std::nullopt;
  ReleaseMarker marker{{std::strtoull(match.str(1).c_str(), nullptr, 10)}, match.str(3)};
  if (match[2].matched) marker.point.position = std::strtoull(match.str(2).c_str(), nullptr, 10);
  return marker;
}

std::vector<std::string> list_names(Disk& disk, const Path& directory) {
  return disk.exists(directory) ? disk.list_directory(directory) : std::vector<std::string>();
}

}  // namespace

bool is_released_pack_name(const std::string& name, ReleasePoint point) {
  const auto origin = name.starts_with("output-") ? parse_pack_file_name(name) : std::nullopt;
  return origin && ReleasePoint{origin->epoch, origin->id.position} <= point;
}

void release_output_copies(Disk& disk, const Path& directory, const std::string& run_id, ReleasePoint point) {
  std::vector<std::string> names = list_names(disk, directory);
  std::erase_if(names, [&](const std::string& name) { return !is_released_pack_name(name, point); });
  if (names.empty()) return;
  write_file(disk, directory / fmt::format("released-outputs-{}-{}-{}", point.epoch, point.position, run_id), "");
  disk.sync_directory(directory);
  for (const std::string& name : names) disk.remove(directory / name);
}

ReleasePoint read_release_point(Disk& disk, const Path& directory, const std::string& run_id) {
  ReleasePoint point;
  for (const std::string& name : list_names(disk, directory)) {
    const auto marker = parse_marker_name(name);
    if (marker && marker->is_of_run(run_id)) point = std::max(point, marker->point);
  }
  return point;
}

void remove_foreign_release_markers(Disk& disk, const Path& directory, const std::string& run_id,
                                    std::uint64_t end_epoch) {
  for (const std::string& name : list_names(disk, directory)) {
    const auto marker = parse_marker_name(name);
    if (!marker || (marker->is_of_run(run_id) && marker->point.epoch < end_epoch)) continue;
    disk.remove(directory / name);
    disk.sync_directory(directory);
  }
}

bool is_release_marker_name(const std::string& name) { return parse_marker_name(name).has_value(); }

}  // namespace reprise::storage
