#include "checkpoint/log_writer.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/temporary_files.hpp"
#include "reprise/error.hpp"

namespace reprise::storage {
namespace {

/// A file is freed when all its blocks are discarded. Files grow with the spool, so that few are open.
constexpr std::size_t min_blocks_per_file = 16;
constexpr std::size_t file_size_divisor = 8;

}  // namespace

void LogWriter::resume_log(const Manifest& manifest) {
  blocks_ = manifest.log;
  gap_ = manifest.log_gap;
  if (!blocks_.empty() && blocks_.back().size < log_block_bytes) blocks_.pop_back();
}

void LogWriter::append_bytes(std::string_view bytes, std::uint64_t position) {
  tail_->reserve(log_block_bytes);  // Untouched pages cost nothing, unlike repeated growth.
  if (tail_->append(bytes).size() < log_block_bytes) return;
  const auto block = std::exchange(tail_, std::make_shared<std::string>());
  if (is_spooling_ && spool_block(*block)) return;
  spooled_blocks_.push_back({{nullptr, 0, block}, compute_checksum(*block)});
  flush_blocks(position);
}

bool LogWriter::spool_block(std::string_view bytes) {
  try {
    const std::size_t block_limit = std::max(min_blocks_per_file, spooled_blocks_.size() / file_size_divisor);
    if (!spool_end_.file || spool_end_.offset >= block_limit * log_block_bytes) {
      const Path path = generate_spool_path(platform_, staging_directory_);
      spool_end_ = {create_spool_file(platform_.get_disk(), path), 0};
      platform_.get_disk().remove(path);
    }
    if (spool_end_.file) spool_end_.file->write(spool_end_.offset, bytes);
  } catch (const std::system_error&) {
    spool_end_ = {};
  }
  if (!spool_end_.file) return false;
  spooled_blocks_.push_back({spool_end_, compute_checksum(bytes)});
  spool_end_.offset += bytes.size();
  return true;
}

void LogWriter::discard_range(std::uint64_t begin, std::uint64_t end) {
  is_spooling_ = true;
  if (gap_.block_count == 0) gap_.first_block = (begin + log_block_bytes - 1) / log_block_bytes;
  for (; gap_.first_block + gap_.block_count < end / log_block_bytes; ++gap_.block_count) {
    if (gap_.first_block < blocks_.size()) {
      blocks_.erase(blocks_.begin() + gap_.first_block);
    } else {
      spooled_blocks_.erase(spooled_blocks_.begin() + (gap_.first_block - blocks_.size()));
    }
  }
}

void LogWriter::flush_blocks(std::uint64_t position) {
  PackWriter writer(replicator_, position);
  for (; !spooled_blocks_.empty(); spooled_blocks_.pop_front()) {
    const auto& [location, checksum] = spooled_blocks_.front();
    const std::string file_bytes = location.file ? location.file->read(location.offset, log_block_bytes) : "";
    if (location.file && compute_checksum(file_bytes) != checksum) {
      throw Error(fmt::format("cannot save the wait log: its temporary copy in {} has a wrong checksum",
                              staging_directory_.string()));
    }
    blocks_.push_back(writer.append_block(location.file ? file_bytes : *location.buffer, checksum));
    writer.replicate_full_packs();
  }
  std::ranges::move(writer.finish_packs(), std::back_inserter(packs_));
}

}  // namespace reprise::storage
