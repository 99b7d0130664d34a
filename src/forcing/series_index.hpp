#pragma once

#include "files/input_part.hpp"
#include "forcing/source_file.hpp"

namespace reprise::forcing {

/// A variable in the files that match a pattern, as one launch sees them.
struct SeriesSource {
  std::string pattern;
  std::string variable;
  files::PatternState state;  ///< Without an `output_version`, wildcards match no declared output.

  /// Makes the pattern or one of its matches absolute.
  [[nodiscard]] std::string resolve_path(const std::string& path) const {
    return path.starts_with('/') ? path : state.directory + '/' + path;
  }
  /// Whether all files are originals, which the nodes and the epochs of an invocation see alike.
  [[nodiscard]] bool is_original() const { return state.is_watched && state.version == 0 && state.output_version == 0; }
};

struct IndexedFile {
  std::string path;  ///< As the pattern spells it.
  TimeAxis time_axis;

  static auto get_fields(auto& self) { return std::tie(self.path, self.time_axis); }
};

/// The result of one scan of the files. Failures are thrown as reprise::Error.
struct SeriesIndex {
  std::vector<IndexedFile> files;  ///< Those with records of the variable.
  RecordLayout layout;             ///< Of all of them.
  std::uint64_t match_count = 0;   ///< Of the pattern.
  std::uint64_t generation = 0;    ///< The number of earlier scans in this invocation.
  bool is_fresh = false;           ///< This process has made the scan, or waited for it. Not encoded.

  static auto get_fields(auto& self) { return std::tie(self.files, self.layout, self.match_count, self.generation); }
};

/// Returns the index with the given `generation`, or else the latest. For originals, one node makes each scan, and the
/// others, and all recoveries, read its result.
SeriesIndex load_series_index(const SeriesSource& source, std::optional<std::uint64_t> generation);

}  // namespace reprise::forcing
