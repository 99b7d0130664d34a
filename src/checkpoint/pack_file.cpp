#include "checkpoint/pack_file.hpp"

#include <fmt/format.h>

#include <optional>
#include <regex>
#include <stdexcept>

#include "checkpoint/temporary_files.hpp"

namespace reprise::storage {
namespace {

std::unique_ptr<File> open_pack_file(Disk& disk, const Path& path, const Pack& pack) {
  auto file = disk.open_file(path, OpenMode::read);
  if (const auto size = file->get_size(); size != pack_header_bytes + pack.size) {
    throw std::runtime_error(fmt::format("the file has {} bytes, expected {}", size, pack_header_bytes + pack.size));
  }
  if (file->read(0, pack_header_bytes) != format_pack_header(pack))
    throw std::runtime_error("the file header is corrupt");
  return file;
}

}  // namespace

std::string format_pack_header(const Pack& pack) {
  return fmt::format("reprise-pack {:04} {:012} {}\n", format_version, pack.size, format_checksum(pack.checksum));
}

PackUpload::PackUpload(Disk& disk, const Path& directory, Pack pack, std::string_view token)
    : disk_(disk),
      pack_(std::move(pack)),
      final_path_(directory / format_file_name(pack_)),
      temporary_path_(fmt::format("{}.{}.tmp", final_path_.string(), token)),
      file_(disk_.open_file(temporary_path_, OpenMode::replace_private)),
      writer_(*file_, format_pack_header(pack_)) {}

PackUpload::~PackUpload() {
  if (file_) try_remove(disk_, temporary_path_);
}

bool PackUpload::append_chunk(std::uint64_t offset, std::string_view bytes) {
  if (offset != received_bytes_) {
    throw std::runtime_error(fmt::format("chunk at offset {}, expected offset {}", offset, received_bytes_));
  }
  if (bytes.empty()) throw std::runtime_error("the chunk is empty or malformed");
  writer_.append_bytes(bytes);
  checksum_builder_.append_bytes(bytes);
  received_bytes_ += bytes.size();
  if (received_bytes_ < pack_.size) return false;

  if (checksum_builder_.get_checksum() != pack_.checksum) throw std::runtime_error("checksum mismatch in upload");
  writer_.flush_remainder();
  file_->sync();
  file_->close();
  if (!pack_.id.is_output()) disk_.share_with_project(temporary_path_);
  disk_.rename(temporary_path_, final_path_);
  file_.reset();
  disk_.sync_directory(final_path_.parent_path());
  return true;
}

void adopt_pack(Disk& disk, const Path& directory, const Pack& pack, const Path& source) {
  open_pack_file(disk, source, pack);
  const Path path = directory / format_file_name(pack);
  disk.rename(source, path);
  if (!pack.id.is_output()) disk.share_with_project(path);
  disk.sync_directory(directory);
}

std::unique_ptr<File> open_pack(Disk& disk, const Path& directory, const Pack& pack) {
  return open_pack_file(disk, directory / format_file_name(pack), pack);
}

void verify_pack(File& file, const Pack& pack) {
  ChecksumBuilder builder;
  std::string buffer(std::min(pack.size, max_block_bytes), '\0');
  for (std::uint64_t offset = 0; offset < pack.size; offset += max_block_bytes) {
    builder.append_bytes(file.read_into(pack_header_bytes + offset, buffer));
  }
  if (builder.get_checksum() != pack.checksum) throw std::runtime_error("checksum mismatch");
}

std::string read_blocks(File& file, std::span<const Block> blocks) {
  if (get_total_size(blocks) > max_block_bytes) throw std::runtime_error("the request exceeds max_block_bytes");
  std::string bytes(get_total_size(blocks), '\0');
  std::span<char> remainder = bytes;
  for (std::size_t index = 0; index < blocks.size();) {
    const std::uint64_t begin = blocks[index].offset;
    std::uint64_t end = begin;
    for (; index < blocks.size() && blocks[index].offset == end; ++index) end += blocks[index].size;
    file.read_into(pack_header_bytes + begin, remainder.first(end - begin));
    remainder = remainder.subspan(end - begin);
  }
  if (!matches_blocks(bytes, blocks)) throw std::runtime_error("checksum mismatch");
  return bytes;
}

std::string read_chunk(File& file, std::uint64_t offset) {
  return file.read(pack_header_bytes + offset, max_block_bytes);
}

std::optional<CommitRecord> parse_pack_file_name(const std::string& name) {
  static const std::regex pattern(R"((?:output-)?(\d+)-(\d+)-[0-9a-f]{32}\.pack(\..*\.tmp)?)");
  std::smatch match;
  if (!std::regex_match(name, match, pattern)) return std::nullopt;
  return CommitRecord{
      std::strtoull(match[1].str().c_str(), nullptr, 10), {std::strtoull(match[2].str().c_str(), nullptr, 10), 0}, {}};
}

void remove_superseded_packs(Disk& disk, const Path& directory, const CommitRecord& record,
                             const std::function<bool(const std::string& name)>& is_referenced) {
  if (!disk.exists(directory)) return;
  for (const std::string& name : disk.list_directory(directory)) {
    if (is_referenced(name)) continue;
    const auto origin = parse_pack_file_name(name);
    if (origin && !is_newer(*origin, record)) disk.remove(directory / name);
  }
}

}  // namespace reprise::storage
