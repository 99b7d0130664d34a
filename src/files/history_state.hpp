#pragma once

#include <set>
#include <vector>

#include "files/output_change.hpp"

namespace reprise::files {

/// What the file server of rank 0 knows about the stores of append_fields, at the start of an epoch.
struct HistoryState {
  std::string directory;  ///< For the publisher. Every rank 0 with this working directory has the same one.
  std::set<std::uint64_t> successful_epochs;
  /// An earlier epoch's program had renamed or removed these stores after the checkpoint, and they are back.
  std::vector<std::string> restored_paths;
  /// The files that the fast-forward has put into a store before its first record. Each has a `location`.
  std::vector<OutputChange> program_files;
  /// An earlier epoch's program has renamed or removed these stores after the checkpoint.
  std::set<std::string> ended_paths{};
  /// The fast-forward has rewritten the `.zmetadata` of these stores, with the record count of that time.
  std::set<std::string> rewritten_paths{};
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HistoryState, directory, successful_epochs, restored_paths, program_files,
                                   ended_paths, rewritten_paths)

}  // namespace reprise::files
