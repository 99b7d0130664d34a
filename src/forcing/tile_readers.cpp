#include "forcing/tile_readers.hpp"

#include <algorithm>

namespace reprise::forcing {
namespace {

/// A program may reuse a field, and its indices, for the corners of an interpolation or for several sources.
constexpr std::size_t max_reader_count = 4;

}  // namespace

TileForcing::Bracket TileReaders::read_bracket(const Request& request,
                                               const std::shared_ptr<const ForcingSeries>& series) {
  const auto known = std::ranges::find_if(readers_, [&](const Reader& reader) {
    return &reader.forcing->get_series() == series.get() && reader.selection_hash == request.selection_hash;
  });
  if (known != readers_.end()) {
    std::rotate(readers_.begin(), known, known + 1);
    if (!request.key.state.is_watched && readers_.front().forcing->has_changed())
      throw OutdatedSeriesError("the forcing keeps changing while it is read");
  } else {
    std::erase_if(readers_, [&](const Reader& reader) {
      const ForcingSeries& other = reader.forcing->get_series();
      return &other != series.get() &&
             (other.get_name().pattern == request.key.name.pattern || other.get_records().back().time <= request.time);
    });
    auto forcing = std::make_unique<TileForcing>(series, request.list_indices(series->get_index()->layout));
    if (readers_.size() == max_reader_count) readers_.pop_back();
    readers_.insert(readers_.begin(), {request.selection_hash, std::move(forcing)});
  }
  return readers_.front().forcing->find_bracket(request.time, request.limits, request.position);
}

TileForcing::Bracket TileReaders::find_bracket(const Request& request) {
  // Reading an output makes the outputs synchronous, and a pattern such as "*.nc" may match them by accident.
  if (const std::shared_ptr<const ForcingSeries> series = find_series_without_outputs(request.key)) {
    try {
      double time = request.time;
      std::ignore = series->find_record(time, request.limits);
      return read_bracket(request, series);
    } catch (const OutdatedSeriesError&) {  // The outputs may have that time.
    }
  }
  std::shared_ptr<const ForcingSeries> series = get_series(request.key);
  Refresh refresh = Refresh::files;
  // An index that another node has made earlier may be outdated too.
  for (bool has_fresh_index = false;; refresh = Refresh::index) {
    try {
      return read_bracket(request, series);
    } catch (const OutdatedSeriesError&) {
      if (has_fresh_index) throw;
    }
    series = refresh_series(request.key, series, refresh, request.time);
    has_fresh_index = refresh == Refresh::index && series->get_index()->is_fresh;
  }
}

}  // namespace reprise::forcing
