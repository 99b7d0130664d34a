// The series of this process. Thread-safe: one caller builds each, and the others wait. Failures are thrown as
// reprise::Error, and are not cached.
#pragma once

#include "forcing/forcing_series.hpp"

namespace reprise::forcing {

struct SeriesKey {
  std::uint64_t runtime_number = 0;  ///< A later runtime of the process may find other files.
  SeriesName name;
  files::PatternState state;
};

enum class Refresh : std::uint8_t {
  files,  ///< Reads the files that are in use again.
  index   ///< Also scans all others.
};

std::shared_ptr<const ForcingSeries> get_series(const SeriesKey& key);
/// Returns null unless this process has the series of the original files of `key`. Reads no file.
std::shared_ptr<const ForcingSeries> find_cached_series(SeriesKey key);
/// If the pattern of `key` matches outputs of the run, returns the series of its other files. Returns null if it
/// matches none, or if the others form no series.
std::shared_ptr<const ForcingSeries> find_series_without_outputs(SeriesKey key);
/// Returns the successor of the series `outdated` of `key`. The run has used the records up to `time`.
std::shared_ptr<const ForcingSeries> refresh_series(const SeriesKey& key,
                                                    const std::shared_ptr<const ForcingSeries>& outdated,
                                                    Refresh refresh, double time);
/// Returns the series as this invocation has first found it, without outputs.
ForcingSeries load_first_series(SeriesKey key);

}  // namespace reprise::forcing
