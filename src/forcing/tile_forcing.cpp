#include "forcing/tile_forcing.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numeric>
#include <thread>
#include <utility>

#include "reprise/error.hpp"

namespace reprise::forcing {

TileForcing::TileForcing(std::shared_ptr<const ForcingSeries> series, std::span<const std::int64_t> indices)
    : series_(std::move(series)), element_count_(indices.size()) {
  const std::vector<std::size_t>& shape = series_->get_index()->layout.shape;
  const std::size_t value_count = std::reduce(shape.begin(), shape.end(), std::size_t{1}, std::multiplies());
  for (std::size_t element = 0; element < indices.size(); ++element) {
    if (indices[element] < 0) continue;
    const auto index = static_cast<std::size_t>(indices[element]);
    if (index >= value_count) {
      throw Error(fmt::format("the index {} (counted from 0) is outside a record of \"{}\", which has {} values", index,
                              series_->get_name().variable, value_count));
    }
    if (element == 0 || index == 0 || indices[element - 1] != indices[element] - 1)
      runs_.push_back({element, index, 0});
    ++runs_.back().length;
  }
}

template <class Visitor>
void TileForcing::for_each_segment(const zarr::Array& array, std::size_t record, const Visitor& visit) const {
  const std::size_t rank = array.shape.size();
  const std::size_t record_offset = record * (array.get_scalar_count() / array.shape.front());
  std::vector<std::size_t> chunk_strides(rank, 1);
  std::vector<std::size_t> scalar_strides(rank, 1);
  for (std::size_t dimension = rank - 1; dimension != 0; --dimension) {
    chunk_strides[dimension - 1] =
        chunk_strides[dimension] * zarr::divide_rounding_up(array.shape[dimension], array.chunk_shape[dimension]);
    if (!array.is_column_major)
      scalar_strides[dimension - 1] = scalar_strides[dimension] * array.chunk_shape[dimension];
  }
  for (std::size_t dimension = 2; dimension < rank && array.is_column_major; ++dimension)
    scalar_strides[dimension] = scalar_strides[dimension - 1] * array.chunk_shape[dimension - 1];
  scalar_strides[0] = 0;
  const std::size_t row_length = array.shape.back();
  const std::size_t chunk_width = array.chunk_shape.back();
  for (Run run : runs_) {
    while (run.length != 0) {
      std::size_t rest = record_offset + run.index;
      const std::size_t x = rest % row_length;
      const std::size_t length =
          array.is_column_major ? 1 : std::min({run.length, row_length - x, chunk_width - x % chunk_width});
      std::size_t chunk = 0;
      std::size_t scalar = 0;
      for (std::size_t dimension = rank; dimension-- != 0; rest /= array.shape[dimension]) {
        const std::size_t coordinate = rest % array.shape[dimension];
        chunk += coordinate / array.chunk_shape[dimension] * chunk_strides[dimension];
        scalar += coordinate % array.chunk_shape[dimension] * scalar_strides[dimension];
      }
      visit(run.element, chunk, scalar, length);
      run = {run.element + length, run.index + length, run.length - length};
    }
  }
}

TileForcing::LoadedRecord& TileForcing::get_record(std::size_t record_index) {
  if (const auto entry = records_.find(record_index); entry != records_.end()) return entry->second;
  const SeriesRecord& record = series_->get_records()[record_index];
  LoadedRecord loaded{series_->get_file(record.file_index)};
  for_each_segment(loaded.file->array, record.index, [&](std::size_t, std::size_t chunk, std::size_t, std::size_t) {
    if (std::shared_ptr<CachedChunk>& cached = loaded.chunks[chunk]; !cached)
      cached = series_->get_chunk(record.file_index, chunk);
  });
  return records_[record_index] = std::move(loaded);
}

std::shared_ptr<const std::vector<double>> TileForcing::get_values(std::size_t record_index, std::uint64_t position) {
  LoadedRecord& loaded = get_record(record_index);
  if (loaded.values) return loaded.values;
  const SeriesRecord& record = series_->get_records()[record_index];
  const SourceFile& file = *loaded.file;
  const std::size_t scalar_size = file.array.get_scalar_size();
  std::map<std::size_t, std::shared_ptr<const char>> contents;
  for (const auto& [chunk, cached] : loaded.chunks) contents[chunk] = cached->use_bytes(record.index, position);
  series_->record_use(record, file);
  std::string bytes(element_count_ * scalar_size, '\0');
  for_each_segment(
      file.array, record.index, [&](std::size_t element, std::size_t chunk, std::size_t scalar, std::size_t length) {
        std::memcpy(&bytes[element * scalar_size], contents[chunk].get() + scalar * scalar_size, length * scalar_size);
      });
  std::vector<double> values(element_count_);
  cf::decode_numbers(bytes, file.array.encoding, file.packing, values);
  std::size_t gap_begin = 0;
  for (const Run& run : runs_) {
    std::fill(values.data() + gap_begin, values.data() + run.element, std::nan(""));
    gap_begin = run.element + run.length;
  }
  std::fill(values.data() + gap_begin, values.data() + values.size(), std::nan(""));
  return loaded.values = std::make_shared<std::vector<double>>(std::move(values));
}

void TileForcing::start_reading_ahead(std::size_t record_index) try {
  if (record_index >= series_->get_records().size() || records_.contains(record_index) ||
      std::exchange(read_ahead_index_, record_index) == record_index)
    return;
  std::vector<std::shared_ptr<CachedChunk>> chunks;
  for (const auto& [chunk, cached] : get_record(record_index).chunks) {
    if (cached->try_open_file()) chunks.push_back(cached);
  }
  if (chunks.empty()) return;
  std::thread([chunks = std::move(chunks)] {
    for (const std::shared_ptr<CachedChunk>& chunk : chunks) chunk->read_ahead();
  }).detach();
} catch (const OutdatedSeriesError&) {  // The run may end before it needs the record.
}

TileForcing::Bracket TileForcing::find_bracket(double time, GapLimits limits, std::uint64_t position) {
  const std::size_t index = series_->find_record(time, limits);
  const std::vector<SeriesRecord>& records = series_->get_records();
  Bracket bracket{get_values(index, position), nullptr};
  if (time != records[index].time) {
    bracket.after = get_values(index + 1, position);
    bracket.weight = (time - records[index].time) / (records[index + 1].time - records[index].time);
  }
  series_->record_interval(index, time, limits);
  start_reading_ahead(index + (bracket.after ? 2 : 1));
  std::erase_if(records_, [&](const auto& entry) { return entry.first < index || entry.first > index + 2; });
  return bracket;
}

bool TileForcing::has_changed() const {
  return std::ranges::any_of(records_, [](const auto& record) {
    return record.second.values &&
           std::ranges::any_of(record.second.chunks, [](const auto& chunk) { return chunk.second->has_changed(); });
  });
}

}  // namespace reprise::forcing
