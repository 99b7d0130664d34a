#include "files/server/publication_log.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "files/output_hash.hpp"
#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

/// In the journal's directory. Each record is a Header and its path. Version 0.5.0 had another name and Header.
constexpr const char* log_name = "publication-log";
/// Follows the path of a directory in the record of its modification time before the run's first change.
constexpr const char* first_time_suffix = "/.";
/// The log is compacted when it exceeds twice its previous compacted size by this many bytes.
constexpr std::uint64_t max_log_excess_bytes = 16384;
/// Some archives keep 10 ms, and the clocks of two servers of a file system may differ.
constexpr std::int64_t fine_time_error = nanoseconds_per_second / 50;

struct Header {
  CheckpointKey task;
  std::int64_t time = 0;               ///< By the clock of the file system, and before the path has got this version.
  std::int64_t modification_time = 0;  ///< Of the version. It is 0 for a directory above an output, and for an end.
  std::uint64_t hash = 0;              ///< From hash_output(), or 0 for a delivery.
  std::uint64_t path_size = 0;
};

struct Record {
  Header header;
  std::string_view path;  ///< From shorten_path().

  [[nodiscard]] bool precedes(CheckpointKey checkpoint) const {
    return header.task.position < checkpoint.position && header.task.epoch <= checkpoint.epoch;
  }
};

std::string encode_record(Record record) {
  record.header.path_size = record.path.size();
  return std::string(reinterpret_cast<const char*>(&record.header), sizeof(Header)).append(record.path);
}

/// Returns the complete records by path, and those of one path in the order of `bytes`, into which they point.
std::vector<Record> decode_records(std::string_view bytes) {
  std::vector<Record> records;
  for (Header header; bytes.size() > sizeof header; bytes.remove_prefix(header.path_size)) {
    std::memcpy(&header, bytes.data(), sizeof header);
    bytes.remove_prefix(sizeof header);
    const std::string_view path = bytes.substr(0, header.path_size);
    if (path.empty() || path.size() != header.path_size || path.find('\0') != std::string_view::npos) break;
    records.push_back({header, path});
  }
  std::ranges::stable_sort(records, {}, &Record::path);
  return records;
}

void for_each_path(std::string_view bytes, const std::function<void(std::span<const Record>)>& visit) {
  const std::vector<Record> records = decode_records(bytes);
  for (auto begin = records.begin(), end = begin; begin != records.end(); begin = end) {
    while (end != records.end() && end->path == begin->path) ++end;
    visit({begin, end});
  }
}

/// Returns the last of the `records` of one path that precedes `checkpoint`, or null.
const Record* find_version(std::span<const Record> records, CheckpointKey checkpoint) {
  const auto record =
      std::find_if(records.rbegin(), records.rend(), [&](const Record& other) { return other.precedes(checkpoint); });
  return record == records.rend() ? nullptr : &*record;
}

std::string compact_records(std::string_view bytes, std::span<const CheckpointKey> checkpoints) {
  std::string result;
  for_each_path(bytes, [&](std::span<const Record> records) {
    std::set<const Record*> kept_records{&records.front(), &records.back()};
    for (const CheckpointKey checkpoint : checkpoints) {
      if (kept_records.size() == records.size()) break;
      if (const Record* record = find_version(records, checkpoint)) kept_records.insert(record);
    }
    for (const Record* record : kept_records) result += encode_record(*record);
  });
  return result;
}

/// Whether the modification time `copied_time`, which a backup may have rounded, is certainly before `time`.
bool is_earlier(std::int64_t copied_time, std::int64_t time) {
  return copied_time + (copied_time % nanoseconds_per_second == 0 ? coarse_time_error : fine_time_error) < time;
}

/// Not every file system has one.
std::optional<std::int64_t> read_birth_time(const std::string& path) {
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &status) != 0 || (status.stx_mask & STATX_BTIME) == 0)
    return std::nullopt;
  return status.stx_btime.tv_sec * nanoseconds_per_second + status.stx_btime.tv_nsec;
}

/// What the entries of a directory tell about its origin.
struct DirectoryEvidence {
  std::optional<std::int64_t> time;
  std::optional<std::string> omitted_path;
  std::optional<std::string> stale_path;  ///< An output that has an earlier version than the checkpoint's.
  bool has_earlier_entry = false;         ///< Otherwise it may be an unrelated directory with the same path.
  bool has_later_entry = false;           ///< Then a program such as `cp -a` has set the time.
  bool has_first_time = false;            ///< Then it is a copy of the run's directory from before its first output.
  bool has_output = false;
  bool has_recorded_time = false;      ///< Of some output. A copy by `cp -r` has none.
  std::vector<Record> final_versions;  ///< Those of the checkpoint that nothing has replaced or removed since.

  void add_path(const std::string& path, std::span<const Record> records, CheckpointKey checkpoint) {
    if (path.ends_with(first_time_suffix)) {
      has_first_time = time && matches_time(*time, records[0].header.time);
      return;
    }
    const bool is_present = read_attributes(path).exists();
    const Record* version = find_version(records, checkpoint);
    if (const Record& last = records.back(); last.header.modification_time != 0) {
      has_output |= is_present;
      has_recorded_time |=
          is_present && read_modification_time(path) <= last.header.modification_time + fine_time_error;
      if (version == &last) final_versions.push_back(last);
      // Only the run has written a file with a time between its first version and this one.
      if (const std::int64_t real_time = is_present && version == &last ? read_modification_time(path) : 0;
          records[0].header.modification_time != 0 && !is_earlier(real_time, records[0].header.modification_time) &&
          is_earlier(real_time, last.header.modification_time) && last.header.hash != 0 &&
          hash_output(path) != last.header.hash)
        stale_path = last.path;
    }
    if (!time) return;
    (is_earlier(*time, records[0].header.time) ? has_later_entry : has_earlier_entry) |= is_present;
    if (version != nullptr && !omitted_path && is_earlier(*time, version->header.time) &&
        (!is_present ||
         (version->header.hash != 0 && is_earlier(read_modification_time(path), version->header.modification_time))))
      omitted_path = version->path;
  }
};

}  // namespace

void PublicationLog::add_output(const std::string& path, const std::string& staging_path, CheckpointKey task,
                                std::optional<std::uint64_t> hash) {
  // A delivery may be interrupted after its checkpoint, when only its hidden directory has changed that of `path`.
  const std::int64_t time_before_rename =
      hash ? read_change_time(staging_path)
           : read_birth_time(get_parent_path(get_parent_path(staging_path))).value_or(0);
  const Header header{task, time_before_rename, read_modification_time(staging_path), hash.value_or(0)};
  std::string bytes = encode_record({header, shorten_path(path, working_directory_)});
  for (std::string directory = get_parent_path(path);
       !directory.empty() && !is_within(previous_path_, directory) && !is_within(working_directory_, directory);
       directory = get_parent_path(directory)) {
    // A restored directory is younger than the modification time of its parent.
    const std::optional<std::int64_t> time = read_birth_time(directory);
    const std::string name = shorten_path(directory, working_directory_);
    if (time && *time <= read_directory_time(get_parent_path(directory))) bytes += encode_record({{task, *time}, name});
    if (const std::int64_t first_time = path_notes_.find_first_time(directory).value_or(time.value_or(0)))
      bytes += encode_record({{{max_position}, first_time}, name + first_time_suffix});
  }
  previous_path_ = path;
  ended_path_.clear();
  append_records(bytes);
}

void PublicationLog::end_output(const std::string& path) {
  // Each member of a store ends it.
  if (std::exchange(ended_path_, path) != path)
    append_records(encode_record({{{max_position}}, shorten_path(path, working_directory_)}));
}

void PublicationLog::append_records(const std::string& bytes) {
  const Path path = journal_.get_output_directory().parent_path() / log_name;
  const Descriptor file = open_path(path, O_RDWR | O_APPEND | O_CREAT, 0600);
  // `cp -al` may have linked the file.
  if (const FileAttributes attributes = read_attributes(file);
      attributes.size == expected_size_ && attributes.link_count == 1 &&
      attributes.size < 2 * compacted_size_ + max_log_excess_bytes) {
    expected_size_ += bytes.size();
    check_system_call(write(file.get(), bytes.data(), bytes.size()), "write");
    return;
  }
  const std::string records = compact_records(read_bytes(file), list_checkpoints_()) + bytes;
  write_file_atomically(get_system_disk(), path, records, OpenMode::replace_private);
  expected_size_ = compacted_size_ = records.size();
}

void remove_publication_log(const VersionJournal& journal) {
  unlink((journal.find_output_directory().parent_path() / log_name).c_str());
}

std::optional<std::string> find_omitted_output(const VersionJournal& journal, const std::string& working_directory,
                                               CheckpointKey checkpoint) {
  const Path log_path = journal.find_output_directory().parent_path() / log_name;
  if (!exists(log_path)) return std::nullopt;
  std::map<std::string, DirectoryEvidence> directories;
  DirectoryEvidence whole_case;
  const std::string bytes = read_file(get_system_disk(), log_path);
  for_each_path(bytes, [&](std::span<const Record> records) {
    const std::string path = expand_path(std::string(records[0].path), working_directory);
    const auto [entry, is_new] = directories.try_emplace(get_parent_path(path));
    if (is_new) entry->second.time = read_directory_time(entry->first);
    entry->second.add_path(path, records, checkpoint);
    if (!is_within(path, working_directory)) return;
    whole_case.has_output |= entry->second.has_output;
    whole_case.has_recorded_time |= entry->second.has_recorded_time;
  });
  for (const auto& [path, directory] : directories) {
    if (directory.stale_path) return directory.stale_path;
    // A directory without outputs belongs to the copy of a case if another one there has some.
    const DirectoryEvidence& evidence =
        directory.has_output || !is_within(path, working_directory) ? directory : whole_case;
    // A directory that predates an output, in the place where the run has published that, is no unrelated one.
    const bool is_in_place = is_within(path, working_directory) && journal.is_of_working_directory();
    const bool is_related =
        directory.has_earlier_entry || directory.has_first_time || evidence.has_output || is_in_place;
    if (directory.omitted_path && is_related && !directory.has_later_entry) return directory.omitted_path;
    if (!evidence.has_output || evidence.has_recorded_time) continue;
    for (const Record& version : directory.final_versions) {
      const std::string output_path = expand_path(std::string(version.path), working_directory);
      if (!read_attributes(output_path).exists() ||
          (version.header.hash != 0 && hash_output(output_path) != version.header.hash))
        return std::string(version.path);
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_present_output(const VersionJournal& journal, const std::string& working_directory,
                                               const std::function<bool(CheckpointKey)>& is_selected) {
  const Path log_path = journal.find_output_directory().parent_path() / log_name;
  if (!exists(log_path)) return std::nullopt;
  std::optional<std::string> present_path;
  for_each_path(read_file(get_system_disk(), log_path), [&](std::span<const Record> records) {
    const Record& last = records.back();
    if (!present_path && last.header.modification_time != 0 && is_selected(last.header.task) &&
        read_attributes(expand_path(std::string(last.path), working_directory)).exists())
      present_path = last.path;
  });
  return present_path;
}

}  // namespace reprise::files
