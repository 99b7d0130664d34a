#include "output/output_copies.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <map>
#include <optional>
#include <system_error>

#include "output/output_files.hpp"

namespace reprise::output {
namespace {

using namespace storage;

void write_blob(File& file, const Blob& blob, const BlockReader& read_blocks) {
  UncachedWriter writer(file);
  read_blocks(blob, [&](std::string_view bytes) { writer.append_bytes(bytes); });
  writer.flush_remainder();
}

bool has_blocks(Disk& disk, const Path& path, const Blob& content) {
  try {
    const auto file = disk.open_file(path, OpenMode::read);
    std::uint64_t offset = 0;
    for (const Block& block : content) {
      if (compute_checksum(file->read(offset, block.size)) != block.checksum) return false;
      offset += block.size;
    }
    return file->get_size() == offset;
  } catch (const std::system_error&) {
    return false;
  }
}

/// An interrupted copy of the file `path` is a prefix of it.
bool is_prefix_of_file(Disk& disk, const Path& prefix_path, const Path& path) {
  if (disk.get_status(prefix_path).is_directory) return false;
  const auto prefix = disk.open_file(prefix_path, OpenMode::read);
  const auto file = disk.open_file(path, OpenMode::read);
  for (std::uint64_t offset = 0; offset < prefix->get_size(); offset += max_block_bytes) {
    if (!file->read(offset, max_block_bytes).starts_with(prefix->read(offset, max_block_bytes))) return false;
  }
  return true;
}

std::vector<MemberEntry> read_members(const Blob& part, const BlockReader& read_blocks) {
  std::string index;
  read_blocks(part, [&](std::string_view bytes) { index += bytes; });
  return decode<std::vector<MemberEntry>>(index);
}

/// Reads the blocks of all `members` in one call, so that a request covers several small files.
void write_members(Disk& disk, const Path& directory, std::span<const MemberEntry> members,
                   const BlockReader& read_blocks) {
  Blob blocks;
  for (const MemberEntry& member : members) {
    std::ranges::copy(member.content, std::back_inserter(blocks));
    if (member.content.empty()) create_member(disk, directory, member.name)->close();
  }
  auto member = members.begin();
  std::unique_ptr<File> file;
  std::optional<UncachedWriter> writer;
  std::uint64_t offset = 0;
  read_blocks(blocks, [&](std::string_view bytes) {
    while (member->content.empty()) ++member;
    if (offset == 0) {
      file = create_member(disk, directory, member->name);
      writer.emplace(*file);
    }
    writer->append_bytes(bytes);
    offset += bytes.size();
    if (offset < get_total_size(member->content)) return;
    writer->flush_remainder();
    file->start_sync();
    file->close();
    offset = 0;
    ++member;
  });
}

/// Lists the packs of `blob` in `record`, with only their ids.
Blob add_pack_ids(Blob blob, OutputRecord& record) {
  for (const Block& block : blob) {
    if (record.packs.empty() || record.packs.back().id != block.pack) record.packs.emplace_back().id = block.pack;
  }
  return blob;
}

}  // namespace

Blob append_file(PackWriter& writer, File& file, OutputRecord& record) {
  Blob content;
  const std::uint64_t size = file.get_size();
  for (std::uint64_t offset = 0; offset < size; offset += max_block_bytes) {
    const std::string bytes = file.read(offset, max_block_bytes);
    if (bytes.empty()) break;  // The file has been truncated meanwhile.
    content.push_back(writer.append_block(bytes, compute_checksum(bytes)));
    writer.replicate_full_packs();
  }
  return add_pack_ids(std::move(content), record);
}

void append_members(PackWriter& writer, std::span<const std::string> names, OutputRecord& record,
                    const std::function<std::unique_ptr<File>(const std::string& name)>& open_member) {
  std::vector<MemberEntry> members;
  std::uint64_t part_bytes = 0;
  for (const std::string& name : names) {
    members.push_back({name, append_file(writer, *open_member(name), record)});
    part_bytes += get_total_size(members.back().content);
    // A part is the unit of delivery.
    if (part_bytes < max_pack_bytes && &name != &names.back()) continue;
    record.parts.push_back(add_pack_ids(writer.append_blob(encode(std::exchange(members, {}))), record));
    part_bytes = 0;
  }
}

void set_recorded_time(const OutputRecord& record, const Path& path) {
  if (record.modification_time == 0) return;
  const std::chrono::nanoseconds time(static_cast<std::int64_t>(record.modification_time));
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  const std::array times{timespec{0, UTIME_OMIT}, timespec{seconds.count(), (time - seconds).count()}};
  utimensat(AT_FDCWD, path.c_str(), times.data(), 0);
}

std::uint64_t restore_piece(Disk& disk, const OutputRecord& record, std::size_t piece_index, const Path& path,
                            const BlockReader& read_blocks, std::span<const std::string> omitted_members) {
  if (!record.is_directory()) {
    disk.remove(path);  // An earlier attempt may have left it read-only.
    const auto file = disk.open_file(path, OpenMode::replace);
    write_blob(*file, record.content, read_blocks);
    if (record.mode != 0 && (record.is_mode_explicit || record.mode != disk.get_default_mode()))
      disk.set_mode(path, record.mode);
    if (record.is_mode_explicit) mark_explicit_mode(disk, path);
    file->sync();
    file->close();
    set_recorded_time(record, path);
    return 1;
  }
  disk.create_directory(path);
  std::vector<MemberEntry> members = read_members(record.parts[piece_index], read_blocks);
  std::erase_if(members,
                [&](const MemberEntry& member) { return std::ranges::binary_search(omitted_members, member.name); });
  write_members(disk, path, members, read_blocks);
  return members.size();
}

std::vector<std::string> list_piece_members(const OutputRecord& record, std::size_t piece_index,
                                            const BlockReader& read_blocks) {
  std::vector<std::string> names;
  for (MemberEntry& member : read_members(record.parts[piece_index], read_blocks))
    names.push_back(std::move(member.name));
  return names;
}

std::vector<OutputRecord> expand_links(const OutputRecord& record, const BlockReader& read_blocks) {
  if (record.links.empty()) return {};
  std::map<std::string, Blob> contents;
  if (!record.is_directory()) contents[""] = record.content;
  for (const Blob& part : record.parts) {
    for (MemberEntry& member : read_members(part, read_blocks)) contents[member.name] = std::move(member.content);
  }
  std::vector<OutputRecord> files;
  for (const OutputLink& link : record.links) {
    const auto content = contents.find(link.member_name);
    if (content == contents.end()) continue;
    files.push_back({link.path, record.position, get_total_size(content->second), record.mode, 0, content->second});
    files.back().modification_time = record.modification_time;
    const auto entry = std::ranges::find(record.program_modes, link.member_name, &ProgramMode::member_name);
    if (entry != record.program_modes.end()) files.back().program_modes = {{"", entry->mode}};
  }
  return files;
}

bool has_content(Disk& disk, const Path& path, const OutputRecord& record, const BlockReader& read_blocks) {
  if (!record.is_directory()) return has_blocks(disk, path, record.content);
  return std::ranges::all_of(record.parts, [&](const Blob& part) {
    return std::ranges::all_of(read_members(part, read_blocks), [&](const MemberEntry& member) {
      return std::ranges::binary_search(record.replaced_members, member.name) ||
             has_blocks(disk, path / member.name, member.content);
    });
  });
}

std::uint64_t hash_content(const OutputRecord& record) {
  std::string checksums;
  for (const Block& block : record.content) checksums += format_checksum(block.checksum);
  return compute_checksum(checksums)[0];
}

void copy_content(Disk& disk, const Path& source, const Path& target, OpenMode mode) {
  const auto source_file = disk.open_file(source, OpenMode::read);
  const auto target_file = disk.open_file(target, mode);
  for (std::uint64_t offset = 0; offset < source_file->get_size(); offset += max_block_bytes) {
    target_file->write(offset, source_file->read(offset, max_block_bytes));
  }
  target_file->sync();
  target_file->close();
}

void back_up_output(Disk& disk, const Path& path, const Path& backup_directory) {
  if (!disk.exists(path)) return;
  if (disk.get_status(path).is_directory) {
    for (const std::string& name : disk.list_directory(path)) back_up_output(disk, path / name, backup_directory);
    return;
  }
  const Path first_path = backup_directory / path.relative_path();
  Path backup_path = first_path;
  for (int number = 1; disk.exists(backup_path) && !is_prefix_of_file(disk, backup_path, path); ++number)
    backup_path = fmt::format("{}.~{}~", first_path.string(), number);
  create_directories(disk, backup_directory.parent_path());
  disk.create_private_directory(backup_directory);  // The names may come from a private directory.
  create_directories(disk, backup_directory);
  create_directories(disk, backup_path.parent_path());
  copy_content(disk, path, backup_path, OpenMode::replace_private);
  disk.sync_directory(backup_path.parent_path());
}

}  // namespace reprise::output
