// A segment is named EPOCH-INDEX-POSITION, where POSITION is the highest one in the epoch's earlier segments. An entry
// is a checksum, an EntryHeader and the path. A reader stops at the first torn entry of a segment.
#include "history/append_log.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cinttypes>
#include <cstdio>
#include <cstring>
#include <map>

namespace reprise::history {
namespace {

constexpr std::uint64_t max_segment_bytes = std::uint64_t{64} << 10;

struct EntryHeader {
  std::uint64_t checksum;  ///< Of the rest of the entry.
  LogEntry::Kind kind;
  double time;
  std::uint64_t hash;
  std::uint64_t position;
  std::uint64_t end_position;
  std::uint64_t epoch;
  std::uint64_t path_size;
};

std::uint64_t compute_entry_checksum(std::string_view entry) {
  return hash_member("entry", entry.substr(sizeof(EntryHeader::checksum)));
}

std::string encode_entry(const LogEntry& entry) {
  const EntryHeader header{
      0,           entry.kind,       entry.stamp.time, entry.stamp.hash, entry.position, entry.end_position,
      entry.epoch, entry.path.size()};
  std::string bytes = std::string(reinterpret_cast<const char*>(&header), sizeof(header)) + entry.path;
  const std::uint64_t checksum = compute_entry_checksum(bytes);
  std::memcpy(bytes.data(), &checksum, sizeof(checksum));
  return bytes;
}

/// Removes the entry from the start of `bytes`. Returns nothing at the end.
std::optional<LogEntry> decode_entry(std::string_view& bytes) {
  EntryHeader header{};
  if (bytes.size() < sizeof(header)) return std::nullopt;
  std::memcpy(&header, bytes.data(), sizeof(header));
  if (header.path_size > bytes.size() - sizeof(header)) return std::nullopt;
  const std::string_view entry = bytes.substr(0, sizeof(header) + header.path_size);
  if (compute_entry_checksum(entry) != header.checksum) return std::nullopt;
  bytes.remove_prefix(entry.size());
  return LogEntry{header.kind,
                  std::string(entry.substr(sizeof(header))),
                  {header.time, header.hash},
                  header.position,
                  header.end_position,
                  header.epoch};
}

}  // namespace

void AppendLog::add_entries(std::span<const LogEntry> entries) {
  if (entries.empty()) return;
  if (segment_path_.empty() || segment_size_ >= max_segment_bytes) {
    const Path path = directory_ / fmt::format("{}-{}-{}", epoch_, segment_index_, max_position_);
    if (segment_path_.empty()) create_directories(disk_, directory_);
    write_file(disk_, path, "");
    disk_.sync_directory(directory_);
    segment_path_ = path;
    segment_size_ = 0;
    ++segment_index_;
  }
  std::string bytes;
  for (const LogEntry& entry : entries) {
    bytes += encode_entry(entry);
    max_position_ = std::max(max_position_, entry.position);
  }
  const auto file = disk_.open_file(segment_path_, OpenMode::update);
  file->write(segment_size_, bytes);
  if (std::ranges::count(entries, LogEntry::Kind::published, &LogEntry::kind) != std::ssize(entries)) file->sync();
  file->close();
  segment_size_ += bytes.size();
}

std::vector<LogEntry> AppendLog::read_entries(std::uint64_t min_position) const {
  struct Segment {
    std::string name;
    std::uint64_t earlier_position = 0;
  };
  std::map<std::pair<std::uint64_t, std::uint64_t>, Segment> segments;  // By epoch and index.
  for (const std::string& name :
       disk_.exists(directory_) ? disk_.list_directory(directory_) : std::vector<std::string>()) {
    std::uint64_t epoch = 0;
    std::uint64_t index = 0;
    std::uint64_t position = 0;
    if (std::sscanf(name.c_str(), "%" SCNu64 "-%" SCNu64 "-%" SCNu64, &epoch, &index, &position) == 3 && epoch < epoch_)
      segments[{epoch, index}] = {name, position};
  }
  std::vector<LogEntry> entries;
  for (const auto& [key, segment] : segments) {
    const auto next = segments.find({key.first, key.second + 1});
    if (next != segments.end() && next->second.earlier_position < min_position) continue;
    const std::string content = read_file(disk_, directory_ / segment.name);
    for (std::string_view bytes = content; std::optional<LogEntry> entry = decode_entry(bytes);) {
      if (entry->position >= min_position) entries.push_back(std::move(*entry));
    }
  }
  return entries;
}

}  // namespace reprise::history
