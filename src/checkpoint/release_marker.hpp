// The copies of output files are removed once the files have reached the user. A marker beside the packs then tells
// later epochs that those copies are not lost.
#pragma once

#include <compare>
#include <cstdint>
#include <string>

#include "platform/disk.hpp"

namespace reprise::storage {

/// The packs of output files up to this epoch and Pack::position.
struct ReleasePoint {
  std::uint64_t epoch = 0;
  std::uint64_t position = UINT64_MAX;
  auto operator<=>(const ReleasePoint&) const = default;
};

// `directory` is a StorageServerOptions::directory.

/// Removes the copies up to `point`, and leaves a marker of the run `run_id`.
void release_output_copies(Disk& disk, const Path& directory, const std::string& run_id, ReleasePoint point);
/// The latest point that a marker of `run_id` names, or of any run if that is empty. Its epoch is 0 if there is none.
ReleasePoint read_release_point(Disk& disk, const Path& directory, const std::string& run_id = {});
/// Removes the markers of other runs than `run_id`, and those of `end_epoch` and later.
void remove_foreign_release_markers(Disk& disk, const Path& directory, const std::string& run_id,
                                    std::uint64_t end_epoch);
bool is_release_marker_name(const std::string& name);
/// Whether `name` is that of an output pack up to `point`.
bool is_released_pack_name(const std::string& name, ReleasePoint point);

}  // namespace reprise::storage
