#include "checkpoint/pack_content.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <utility>
#include <vector>

#include "checkpoint/pack_file.hpp"
#include "checkpoint/temporary_files.hpp"

namespace reprise::storage {
namespace {

/// Small blocks are collected up to this size, which costs less than a system call for each.
constexpr std::size_t max_buffered_bytes = std::size_t{128} << 10;
constexpr std::size_t min_unbuffered_bytes = max_buffered_bytes / 2;

/// Of all checkpoints and output files of the process. Each has two descriptors.
std::atomic<std::uint64_t> open_suspended_file_count = 0;

bool can_keep_file_open() {
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 && open_suspended_file_count < limit.rlim_cur / 8;
}

}  // namespace

PackContent::~PackContent() {
  if (is_counted_) --open_suspended_file_count;
  writer_.reset();  // NFS cannot remove an open file.
  reader_.reset();
  if (!path_.empty()) try_remove(platform_.get_disk(), path_);
}

void PackContent::append_bytes(std::string_view bytes) {
  checksum_builder_.append_bytes(bytes);
  if (tail_.size() + bytes.size() > max_buffered_bytes && spool_bytes(tail_)) {
    tail_.clear();
    if (bytes.size() >= min_unbuffered_bytes && spool_bytes(bytes)) return;
  }
  tail_ += bytes;
}

void PackContent::suspend_file() {
  if (!reader_) return;
  is_counted_ = can_keep_file_open();
  if (is_counted_) {
    ++open_suspended_file_count;
    return;
  }
  was_closed_ = true;
  writer_.reset();
  reader_.reset();
}

void PackContent::resume_file() {
  if (!was_closed_) return;
  try {
    reader_ = platform_.get_disk().open_file(path_, OpenMode::read);
    writer_ = platform_.get_disk().open_file(path_, OpenMode::update);
  } catch (const std::system_error& error) {
    if (!reader_) throw Error(fmt::format("cannot save data: {}", error.what()));
  }
}

bool PackContent::spool_bytes(std::string_view bytes) {
  try {
    if (path_.empty()) {
      path_ = generate_spool_path(platform_, spool_directory_);
      writer_ = create_spool_file(platform_.get_disk(), path_);
      if (writer_) reader_ = platform_.get_disk().open_file(path_, OpenMode::read);
    }
    if (writer_ && !bytes.empty()) writer_->write(pack_header_bytes + spooled_bytes_, bytes);
  } catch (const std::system_error&) {  // Another node takes the copy if the failure persists.
    writer_.reset();
  }
  if (writer_) spooled_bytes_ += bytes.size();
  return writer_ != nullptr;
}

std::string_view PackContent::read_range(std::uint64_t offset, std::span<char> buffer) const {
  if (offset >= spooled_bytes_) return std::string_view(tail_).substr(offset - spooled_bytes_, buffer.size());
  const std::string_view bytes =
      reader_->read_into(pack_header_bytes + offset, buffer.first(std::min(buffer.size(), spooled_bytes_ - offset)));
  if (bytes.empty()) throw_corruption_error();
  return bytes;
}

void PackContent::verify_content(std::span<char> buffer) const {
  ChecksumBuilder builder;
  for (std::uint64_t offset = 0; offset < get_size();) {
    const std::string_view bytes = read_range(offset, buffer);
    builder.append_bytes(bytes);
    offset += bytes.size();
  }
  if (builder.get_checksum() != get_checksum()) throw_corruption_error();
}

bool PackContent::finish_file(const Pack& pack) {
  if (!writer_ || !spool_bytes(tail_)) return false;
  tail_.clear();
  try {
    writer_->write(0, format_pack_header(pack));
    writer_->start_sync();
  } catch (const std::system_error&) {
    writer_.reset();
  }
  return writer_ != nullptr;
}

std::optional<Path> PackContent::sync_file() {
  const std::unique_ptr<File> file = std::move(writer_);
  try {
    file->sync();
    file->close();
    if (was_closed_) {
      // The kernel need not report a write-back that failed while the file had no descriptor.
      std::vector<char> buffer(max_buffered_bytes);
      verify_content(buffer);
    }
    return path_;
  } catch (const std::system_error&) {
    return std::nullopt;
  }
}

void PackContent::throw_corruption_error() const {
  throw Error(fmt::format("cannot save data: the temporary file {} has a wrong checksum", path_.string()));
}

}  // namespace reprise::storage
