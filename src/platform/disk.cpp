#include "platform/disk.hpp"

#include <algorithm>
#include <system_error>

namespace reprise {
namespace {

/// Fewer bytes are not worth a wait for the disk.
constexpr std::size_t min_uncached_bytes = std::size_t{64} << 10;

Path get_parent_directory(const Path& path) { return path.has_parent_path() ? path.parent_path() : "."; }

}  // namespace

std::string File::read(std::uint64_t offset, std::size_t size) {
  const std::uint64_t file_size = get_size();
  std::string bytes(std::min(size, file_size - std::min(offset, file_size)), '\0');
  bytes.resize(read_into(offset, bytes).size());
  return bytes;
}

void File::write_uncached(std::uint64_t offset, std::string_view head, std::string_view body) {
  if (!head.empty()) write(offset, head);
  write(offset + head.size(), body);
}

void UncachedWriter::append_bytes(std::string_view bytes) {
  const std::size_t total_size = remainder_.size() + bytes.size();
  const std::size_t aligned_size = total_size - total_size % uncached_block_bytes;
  if (aligned_size >= min_uncached_bytes && aligned_size > remainder_.size()) {
    const std::string_view body = bytes.substr(0, aligned_size - remainder_.size());
    file_.write_uncached(written_bytes_, remainder_, body);
    written_bytes_ += aligned_size;
    remainder_.clear();
    bytes.remove_prefix(body.size());
  }
  remainder_ += bytes;
}

void UncachedWriter::flush_remainder() {
  if (!remainder_.empty()) file_.write(written_bytes_, remainder_);
}

std::string read_file(Disk& disk, const Path& path) {
  const auto file = disk.open_file(path, OpenMode::read);
  return file->read(0, file->get_size());
}

void write_file(Disk& disk, const Path& path, std::string_view bytes, OpenMode mode) {
  const auto file = disk.open_file(path, mode);
  file->write(0, bytes);
  file->close();
}

void Disk::link_or_copy(const Path& source, const Path& target) {
  write_file(*this, target, read_file(*this, source));
  sync_file(*this, target);
}

void sync_file(Disk& disk, const Path& path) {
  const auto file = disk.open_file(path, OpenMode::read);
  file->sync();
  file->close();
}

void create_directories(Disk& disk, const Path& path) {
  const Path directory = path.has_filename() ? path : get_parent_directory(path);
  if (!disk.exists(directory)) {
    create_directories(disk, get_parent_directory(directory));
    disk.create_directory(directory);
    disk.sync_directory(get_parent_directory(directory));
    return;
  }
  // Its creator may not have synced it yet, or may have been killed before it did. Its ancestors were synced earlier.
  try {
    disk.sync_directory(directory / "..");
  } catch (const std::system_error& error) {
    // The parent may be unreadable or on a read-only file system. No call of this function has then created anything.
    const auto code = error.code();
    if (code != std::errc::permission_denied && code != std::errc::invalid_argument &&
        code != std::errc::read_only_file_system)
      throw;
  }
}

void write_file_atomically(Disk& disk, const Path& path, std::string_view bytes, OpenMode mode) {
  const Path temporary_path = path.string() + ".tmp";
  const auto file = disk.open_file(temporary_path, mode);
  file->write(0, bytes);
  file->sync();
  file->close();
  disk.rename(temporary_path, path);
  disk.sync_directory(get_parent_directory(path));
}

}  // namespace reprise
