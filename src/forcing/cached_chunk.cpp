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

}  // namespace

Descriptor CachedChunk::open_file(const std::string& name) {
  const files::UntrackedReads untracked;
  Descriptor descriptor = zarr::open_chunk_file(file_->path, name);
  stamp_ = read_file_stamp(descriptor.get());
  if (file_->array.format == zarr::Format::netcdf && stamp_ != file_->stamp)
    throw OutdatedSeriesError(fmt::format("'{}' keeps changing while it is read", file_->path.string()));
  return descriptor;
}

const std::string& CachedChunk::use_bytes(std::size_t record, std::uint64_t position) {
  is_requested_ = true;
  const std::scoped_lock lock(mutex_);
  try {
    if (!bytes_) bytes_ = zarr::read_chunk(file_->array, chunk_, std::bind_front(&CachedChunk::open_file, this));
  } catch (const OutdatedSeriesError&) {
    throw;
  } catch (const std::runtime_error& error) {
    throw Error(fmt::format("'{}': {}", file_->path.string(), error.what()));
  }
  if (const auto [first, is_new] = first_positions_.try_emplace(record, position); is_new || position < first->second) {
    first->second = position;
    record_used_values(*file_, record, chunk_, *bytes_, stamp_.value_or(0));
  }
  return *bytes_;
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
      bytes_ = zarr::read_chunk(file_->array, chunk_, [&](const std::string&) { return std::move(descriptor); });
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
