#pragma once

#include <functional>

#include "forcing/series_cache.hpp"
#include "forcing/tile_forcing.hpp"

namespace reprise::forcing {

/// The readers that have last assigned one variable to one tile of a field. The tasks that do so never run
/// concurrently.
class TileReaders {
 public:
  struct Request {
    const SeriesKey& key;
    double time = 0;
    GapLimits limits;
    std::uint64_t position = 0;        ///< Of the task.
    std::uint64_t selection_hash = 0;  ///< Of all that `list_indices` depends on.
    /// Returns the indices of a TileForcing, or throws if the field does not suit the layout.
    std::function<std::vector<std::int64_t>(const RecordLayout&)> list_indices;
  };

  /// Reads the files again if they lack the time, or have changed. Throws reprise::Error.
  TileForcing::Bracket find_bracket(const Request& request);

 private:
  struct Reader {
    std::uint64_t selection_hash = 0;
    std::unique_ptr<TileForcing> forcing;
  };

  TileForcing::Bracket read_bracket(const Request& request, const std::shared_ptr<const ForcingSeries>& series);

  std::vector<Reader> readers_;  ///< The last used one first.
};

}  // namespace reprise::forcing
