#include "forcing/cached_chunk.hpp"

#include <fmt/format.h>

#include "files/input_part.hpp"
#include "forcing/used_values.hpp"
#include "zarr/chunk_reader.hpp"
#include "zarr/store_files.hpp"

namespace reprise::forcing {
namespace {

/// Further chunks are read when they are needed.
constexpr int max_open_file_count = 128;
std::atomic<int> open_file_count = 0;

/// The chunks of the process keep at most this much, besides `min_kept_record_count` records each.
constexpr std::size_t max_kept_bytes = std::size_t{512} << 20;
constexpr std::size_t min_kept_record_count = 3;
std::atomic<std::size_t> kept_bytes = 0;
std::atomic<std::size_t> total_record_bytes = 0;  ///< Of one record in each chunk.

}  // namespace

CachedChunk::CachedChunk(std::shared_ptr<const SourceFile> file, std::size_t chunk)
    : file_(std::move(file)), chunk_(chunk) {
  total_record_bytes += get_record_bytes();
}

CachedChunk::~CachedChunk() {
  total_record_bytes -= get_record_bytes();
  if (bytes_) kept_bytes -= bytes_->size();
}

void CachedChunk::keep_records(std::string bytes, std::size_t index) {
  if (bytes_) kept_bytes -= bytes_->size();
  const std::size_t record_count = file_->array.chunk_shape[0];
  const std::size_t free_bytes = max_kept_bytes - std::min<std::size_t>(kept_bytes, max_kept_bytes);
  const std::size_t share = std::min(max_kept_bytes / total_record_bytes, free_bytes / get_record_bytes());
  const std::size_t count = std::min(record_count, std::max(share, min_kept_record_count));
  // Another tile may still need the previous record.
  first_index_ = std::min(index - std::min<std::size_t>(index, 1), record_count - count);
  bytes_ = std::make_shared<std::string>(file_->extract_records(std::move(bytes), first_index_, count));
  kept_bytes += bytes_->size();
  first_positions_.clear();  // The file may have changed.
}

Descriptor CachedChunk::open_file(const std::string& name) {
  const files::UntrackedReads untracked;
  Descriptor descriptor = zarr::open_chunk_file(file_->path, name);
  stamp_ = read_file_stamp(descriptor.get());
  if (file_->array.format == zarr::Format::netcdf && stamp_ != file_->stamp)
    throw OutdatedSeriesError(fmt::format("'{}' keeps changing while it is read", file_->path.string()));
  return descriptor;
}

std::shared_ptr<const char> CachedChunk::use_bytes(std::size_t record, std::uint64_t position) {
  is_requested_ = true;
  const std::scoped_lock lock(mutex_);
  const std::size_t index = record % file_->array.chunk_shape[0];
  const std::size_t size = get_record_bytes();
  try {
    if (!bytes_ || index < first_index_ || index >= first_index_ + bytes_->size() / size)
      keep_records(zarr::read_chunk(file_->array, chunk_, std::bind_front(&CachedChunk::open_file, this)), index);
  } catch (const OutdatedSeriesError&) {
    throw;
  } catch (const std::runtime_error& error) {
    throw Error(fmt::format("'{}': {}", file_->path.string(), error.what()));
  }
  const char* scalars = bytes_->data() + (index - first_index_) * size;
  if (const auto [first, is_new] = first_positions_.try_emplace(record, position); is_new || position < first->second) {
    first->second = position;
    record_used_values(*file_, record, chunk_, {scalars, size}, stamp_.value_or(0));
  }
  return {bytes_, scalars};
}

bool CachedChunk::try_open_file() try {
  if (open_file_count >= max_open_file_count || is_requested_.exchange(true)) return false;
  const std::scoped_lock lock(mutex_);
  if (bytes_) return false;
  descriptor_ = open_file(file_->array.get_chunk_name(chunk_));
  ++open_file_count;
  return true;
} catch (const std::runtime_error&) {  // The run may end before it needs the chunk.
  return false;
}

void CachedChunk::read_ahead() {
  const std::scoped_lock lock(mutex_);
  Descriptor descriptor = std::move(descriptor_);
  try {
    if (!bytes_)
      keep_records(zarr::read_chunk(file_->array, chunk_, [&](const std::string&) { return std::move(descriptor); }),
                   0);
  } catch (const std::exception&) {  // use_bytes() tries again.
  }
  --open_file_count;
}

bool CachedChunk::has_changed() {
  const std::scoped_lock lock(mutex_);
  return file_->array.format != zarr::Format::netcdf && stamp_ &&
         stamp_ != read_path_stamp(zarr::get_chunk_path(file_->path, file_->array.get_chunk_name(chunk_)));
}

}  // namespace reprise::forcing
