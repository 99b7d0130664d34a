#include "checkpoint/tile_spool.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <system_error>

#include "checkpoint/temporary_files.hpp"
#include "reprise/error.hpp"

namespace reprise::storage {
namespace {

/// The size limit of a block and of a batch. A block stays in the L2 cache between its checksum and its write.
constexpr std::size_t batch_bytes = std::size_t{256} << 10;
/// Smaller blocks are collected in a buffer, which costs less than a system call for each.
constexpr std::size_t min_unbuffered_bytes = batch_bytes / 2;
/// A batch with this many blocks is written too: a larger buffer would save little of the time for each block.
constexpr std::size_t max_batch_block_count = 128;
/// A file holds one pack, or this fraction of what its writer has written, so that few descriptors are open.
constexpr std::uint64_t file_size_divisor = 8;

}  // namespace

TileSpool::TileSpool(Platform& platform, Path directory)
    : platform_(platform), directory_(std::move(directory)), monitor_(platform.create_monitor()) {}

void TileSpool::set_reusable_blocks(ChecksumSet checksums) {
  const std::scoped_lock lock(*monitor_);
  reusable_checksums_ = std::make_shared<const ChecksumSet>(std::move(checksums));
}

void TileSpool::add_tile(TileKey key, std::string_view bytes) {
  std::list<Writer> writers;
  std::unique_lock lock(*monitor_);
  if (idle_writers_.empty()) idle_writers_.emplace_back();
  writers.splice(writers.end(), idle_writers_, idle_writers_.begin());
  auto reusable_checksums = reusable_checksums_;
  lock.unlock();

  do {
    const std::string_view block = bytes.substr(0, batch_bytes);
    const Checksum checksum = compute_checksum(block);
    const bool is_reusable = reusable_checksums && reusable_checksums->contains(checksum);
    add_block(writers.front(), {key, checksum, 0, is_reusable}, is_reusable ? std::string_view() : block);
    bytes.remove_prefix(block.size());
    if (!reusable_checksums && !bytes.empty()) {  // They may arrive in the middle of a large tile.
      const std::scoped_lock update_lock(*monitor_);
      reusable_checksums = reusable_checksums_;
    }
  } while (!bytes.empty());

  lock.lock();
  idle_writers_.splice(idle_writers_.begin(), writers);
}

std::uint64_t TileSpool::get_changed_bytes() const {
  std::uint64_t byte_count = 0;
  for (const Writer& writer : idle_writers_) byte_count += writer.changed_bytes;
  return byte_count;
}

void TileSpool::add_block(Writer& writer, Entry entry, std::string_view bytes) {
  if (writer.pending_bytes.size() + bytes.size() > batch_bytes ||
      writer.pending_entries.size() == max_batch_block_count) {
    write_batch(writer, writer.pending_bytes);
    writer.pending_bytes.clear();
  }
  entry.size = static_cast<std::uint32_t>(bytes.size());
  writer.pending_entries.push_back(entry);
  writer.changed_bytes += bytes.size();
  if (writer.pending_bytes.empty() && bytes.size() >= min_unbuffered_bytes) {
    write_batch(writer, bytes);
  } else {
    writer.pending_bytes += bytes;
  }
}

void TileSpool::write_batch(Writer& writer, std::string_view bytes) {
  Batch& batch = writer.batches.emplace_back(Batch{std::exchange(writer.pending_entries, {}), {}, {}});
  FileLocation& end = writer.file_end;
  try {
    const auto max_file_bytes = std::max<std::uint64_t>(max_pack_bytes, writer.written_bytes / file_size_divisor);
    if (!end.file || end.offset >= max_file_bytes) end = {create_unlinked_file(platform_, directory_), 0};
    if (end.file) end.file->write(end.offset, bytes);
  } catch (const std::system_error&) {  // The disk is full or failing, and other nodes will take its copies.
    end = {};
  }
  if (!end.file) {
    batch.bytes = bytes;
    return;
  }
  batch.location = end;
  end.offset += bytes.size();
  writer.written_bytes += bytes.size();
}

void TileSpool::drain_blocks(const std::function<void(const SpooledBlock&)>& consume) {
  std::unique_lock lock(*monitor_);
  std::list<Writer> writers = std::move(idle_writers_);
  reusable_checksums_.reset();
  lock.unlock();
  for (; !writers.empty(); writers.pop_front()) {
    Writer& writer = writers.front();
    writer.batches.push_back({std::move(writer.pending_entries), {}, std::move(writer.pending_bytes)});
    for (Batch& batch : writer.batches) drain_batch(std::move(batch), consume);
  }
}

void TileSpool::drain_batch(Batch batch, const std::function<void(const SpooledBlock&)>& consume) const {
  std::size_t size = 0;
  for (const Entry& entry : batch.entries) size += entry.size;
  if (batch.location.file) batch.bytes = batch.location.file->read(batch.location.offset, size);
  std::string_view remaining_bytes = batch.bytes;
  for (const Entry& entry : batch.entries) {
    const std::string_view bytes = remaining_bytes.substr(0, entry.size);
    if (batch.location.file && !entry.is_reusable && compute_checksum(bytes) != entry.checksum) {
      throw Error(fmt::format("cannot save tile {} of field {}: its temporary copy in {} has a wrong checksum",
                              entry.key.tile, entry.key.field, directory_.string()));
    }
    consume({entry.key, entry.checksum, bytes, batch.location, entry.is_reusable});
    batch.location.offset += bytes.size();
    remaining_bytes.remove_prefix(bytes.size());
  }
}

}  // namespace reprise::storage
