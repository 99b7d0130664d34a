#include "forcing/series_cache.hpp"

#include <algorithm>
#include <list>

namespace reprise::forcing {
namespace {

constexpr std::size_t max_series_count = 256;
constexpr std::size_t max_series_bytes = std::size_t{256} << 20;
/// The tasks of earlier launches may still need the previous ones.
constexpr std::ptrdiff_t max_version_count = 4;

struct CacheEntry {
  explicit CacheEntry(SeriesKey key) : key(std::move(key)) {}

  const SeriesKey key;
  std::mutex mutex;
  std::shared_ptr<const ForcingSeries> series;
  std::atomic<bool> has_failed = false;     ///< In find_series_without_outputs().
  std::atomic<std::size_t> byte_count = 0;  ///< Of `series`.

  void set_series(std::shared_ptr<const ForcingSeries> new_series) {
    series = std::move(new_series);
    std::size_t size = series->get_records().size() * (sizeof(SeriesRecord) + sizeof(double));
    for (const IndexedFile& file : series->get_index()->files) size += sizeof(file) + file.path.size();
    for (const Coordinate& coordinate : series->get_index()->layout.coordinates)
      size += coordinate.values.size() * sizeof(double);
    byte_count = size;
  }
};

auto get_name_fields(const SeriesKey& key) {
  return std::tie(key.runtime_number, key.name.variable, key.name.pattern, key.state.directory, key.name.time_units,
                  key.name.calendar);
}

std::shared_ptr<CacheEntry> get_cache_entry(const SeriesKey& key) {
  struct Cache {
    std::mutex mutex;
    std::list<std::shared_ptr<CacheEntry>> entries;  ///< The last used one first.
  };
  static Cache& cache = *new Cache;  // Tasks may still run while static objects are destroyed.
  const std::scoped_lock lock(cache.mutex);
  auto& entries = cache.entries;
  const auto has_name = [&](const auto& entry) { return get_name_fields(entry->key) == get_name_fields(key); };
  const auto known = std::ranges::find_if(
      entries, [&](const auto& entry) { return has_name(entry) && entry->key.state == key.state; });
  if (known != entries.end()) {
    entries.splice(entries.begin(), entries, known);
    return entries.front();
  }
  std::ptrdiff_t version_count = 1;
  std::size_t byte_count = 0;
  entries.remove_if([&](const auto& entry) {
    return entry->key.runtime_number != key.runtime_number ||
           (has_name(entry) && ++version_count > max_version_count) ||
           (byte_count += entry->byte_count) > max_series_bytes;
  });
  if (entries.size() == max_series_count) entries.pop_back();
  return entries.emplace_front(std::make_shared<CacheEntry>(key));
}

SeriesSource get_source(const SeriesKey& key) { return {key.name.pattern, key.name.variable, key.state}; }

std::shared_ptr<const SeriesIndex> load_index(const SeriesKey& key, std::optional<std::uint64_t> generation) {
  return std::make_shared<const SeriesIndex>(load_series_index(get_source(key), generation));
}

}  // namespace

std::shared_ptr<const ForcingSeries> get_series(const SeriesKey& key) {
  const std::shared_ptr<CacheEntry> entry = get_cache_entry(key);
  const std::scoped_lock lock(entry->mutex);
  if (!entry->series || (!key.state.is_watched && entry->series->has_changed()))
    entry->set_series(std::make_shared<const ForcingSeries>(key.name, get_source(key), load_index(key, std::nullopt)));
  return entry->series;
}

std::shared_ptr<const ForcingSeries> find_cached_series(SeriesKey key) {
  key.state.output_version = 0;
  const std::shared_ptr<CacheEntry> entry = get_cache_entry(key);
  const std::scoped_lock lock(entry->mutex);
  return entry->series;
}

std::shared_ptr<const ForcingSeries> find_series_without_outputs(SeriesKey key) {
  if (std::exchange(key.state.output_version, 0) == 0) return nullptr;
  const std::shared_ptr<CacheEntry> entry = get_cache_entry(key);
  try {
    return entry->has_failed ? nullptr : get_series(key);
  } catch (const Error&) {  // The series with the outputs reports it, unless they are all that it has.
    entry->has_failed = true;
    return nullptr;
  }
}

std::shared_ptr<const ForcingSeries> refresh_series(const SeriesKey& key,
                                                    const std::shared_ptr<const ForcingSeries>& outdated,
                                                    Refresh refresh, double time) {
  const std::shared_ptr<CacheEntry> entry = get_cache_entry(key);
  const std::scoped_lock lock(entry->mutex);
  if (entry->series && entry->series != outdated &&
      (refresh == Refresh::files || entry->series->get_index() != outdated->get_index()))
    return entry->series;
  std::shared_ptr<const SeriesIndex> index = outdated->get_index();
  if (refresh == Refresh::index) index = load_index(key, index->generation + 1);
  const auto series = std::make_shared<const ForcingSeries>(key.name, get_source(key), index);
  if (key.state.is_watched) series->check_continuation(*outdated, time);
  entry->set_series(series);
  return series;
}

ForcingSeries load_first_series(SeriesKey key) {
  key.state.output_version = 0;
  return {key.name, get_source(key), load_index(key, 0)};
}

}  // namespace reprise::forcing
