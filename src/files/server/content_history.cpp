#include "files/server/content_history.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <xxhash.h>

#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

using namespace std::chrono_literals;

// Larger records and snapshots are files in the private directory.
constexpr std::uint64_t max_memory_record_bytes = 4096;
constexpr std::uint64_t max_memory_snapshot_bytes = std::uint64_t{256} << 10;
constexpr std::size_t max_memory_snapshot_count = 64;

/// Each takes a descriptor.
std::size_t get_max_file_snapshot_count() {
  return std::clamp<long>(sysconf(_SC_OPEN_MAX) / 4, max_memory_snapshot_count, 4096);
}

/// Two writes within this time may leave a file with the same `change_time`.
std::chrono::milliseconds get_time_resolution(std::int64_t change_time) {
  return change_time % nanoseconds_per_second == 0 ? 2100ms : 25ms;
}

}  // namespace

FileId get_original_id(const FileState& file) { return file.origin ? file.origin->id : read_file_id(file.location); }

std::uint64_t ContentHistory::keep_range(const std::string& location, std::uint64_t position, std::uint64_t offset,
                                         std::uint64_t size) {
  const Descriptor file = open_path(location, O_PATH);
  const FileId id = read_file_id(get_descriptor_path(file));
  std::deque<Record>& records = records_[id];
  const bool is_first = records.empty() || records.back().end_position < position;
  Record record{record_count_, position, is_first ? read_attributes(file) : records.back().attributes,
                is_first ? 0 : records.back().kept_size};
  if (!is_first) record.end_position = records.back().end_position;
  const std::uint64_t file_size = record.attributes.size;
  if (record.kept_size == unknown_size) return 0;
  size = offset < file_size ? std::min(size, file_size - offset) : 0;
  if (size == 0 && !is_first) return file_size;
  // The whole file ends the calls for this position, and bounds its records by twice the file's size.
  record.kept_size += size != 0 ? std::max(size, max_memory_record_bytes) : 0;
  if (record.kept_size >= file_size) {
    record.kept_size = unknown_size;
    size = file_size;
  } else {
    record.offset = offset;
  }
  record.size = size;
  const std::size_t index = hash_file_id(id) % change_index_count;
  counters_.change_positions[index] = std::max(counters_.change_positions[index].load(), record.end_position);
  if (size != 0) counters_.overwrite_positions[index] = counters_.change_positions[index].load();
  if (size != 0) keep_bytes(get_descriptor_path(file), size, record);
  ++record_count_;
  record_order_.push_back(id);
  return records.emplace_back(std::move(record)).kept_size == unknown_size ? 0 : file_size;
}

// Most files are never read by a task, so a failure matters only in open_snapshot().
void ContentHistory::keep_bytes(const std::string& location, std::uint64_t size, Record& record) try {
  const Descriptor source = open_path(location, O_RDONLY);
  if (size <= max_memory_record_bytes) {
    record.bytes.resize(size);
    record.bytes.resize(check_system_call(pread(source.get(), record.bytes.data(), size, record.offset), "pread"));
    return;
  }
  record.location = private_files_.allocate_location();
  if (measure_free_bytes(get_parent_path(record.location)) < size + reserved_copy_bytes) throw_errno(ENOSPC);
  copy_range(source, record.offset, size, open_path(record.location, O_WRONLY | O_CREAT, S_IRUSR | S_IWUSR), 0);
} catch (const std::runtime_error& error) {
  record.failure = error.what();
}

void ContentHistory::add_mapped_file(const std::string& location) {
  // Tasks take a kept snapshot for current until the status change time changes, which chmod() does.
  struct stat status {};
  if (stat(location.c_str(), &status) == 0 && mapped_ids_.emplace(status.st_dev, status.st_ino).second &&
      S_ISREG(status.st_mode) && !snapshots_.empty())
    chmod(location.c_str(), status.st_mode & ALLPERMS);
}

std::uint64_t ContentHistory::get_end_position(const FileState& file, std::uint64_t last_position) const {
  const auto records = records_.find(get_original_id(file));
  if (records == records_.end()) return 0;
  const auto later = std::ranges::upper_bound(records->second, last_position, {}, &Record::end_position);
  return later != records->second.begin() ? std::prev(later)->end_position : 0;
}

bool ContentHistory::has_overwritten(FileId id, std::uint64_t position, std::uint64_t end_offset) const {
  const auto entry = records_.find(id);
  return entry != records_.end() && std::ranges::any_of(entry->second, [&](const Record& record) {
           return record.end_position > position && record.size != 0 && record.offset < end_offset;
         });
}

bool ContentHistory::has_changed(FileId id, std::uint64_t position, std::uint64_t offset, std::uint64_t size) const {
  const auto entry = records_.find(id);
  if (entry == records_.end()) return false;
  const auto first = std::ranges::upper_bound(entry->second, position, {}, &Record::end_position);
  if (first == entry->second.end()) return false;
  return offset > first->attributes.size || size > first->attributes.size - offset ||
         std::any_of(first, entry->second.end(), [&](const Record& record) {
           return record.size != 0 && record.offset < offset + size && offset < record.offset + record.size;
         });
}

std::optional<std::uint64_t> ContentHistory::find_live_size(const FileState& file, std::uint64_t position) {
  const FileId id = get_original_id(file);
  const std::vector<Record*> records = list_records(file, position);
  const FileAttributes& attributes = get_launch_attributes(file, records);
  const auto snapshot = snapshots_.find({id, attributes.size, attributes.modification_time});
  const bool is_live = attributes.size > max_memory_snapshot_bytes && !file.origin && !mapped_ids_.contains(id) &&
                       counters_.overwrite_positions[hash_file_id(id) % change_index_count] <= position &&
                       (snapshot == snapshots_.end() || !snapshot->second.is_filled);
  return is_live ? std::optional(attributes.size) : std::nullopt;
}

void ContentHistory::release_records(std::uint64_t position) {
  for (; !record_order_.empty(); record_order_.pop_front()) {
    std::deque<Record>& records = records_.at(record_order_.front());
    if (records.front().end_position > position) return;
    if (!records.front().location.empty()) unlink(records.front().location.c_str());
    if (std::error_code error; !records.front().executable_location.empty())
      std::filesystem::remove_all(get_parent_path(records.front().executable_location), error);
    released_positions_[record_order_.front()] = records.front().end_position;
    records.pop_front();
    if (records.empty()) records_.erase(record_order_.front());
  }
}

Descriptor ContentHistory::create_file(std::uint64_t size) {
  if (size <= max_memory_snapshot_bytes) return create_memory_file({});
  const std::string location = private_files_.allocate_location();
  Descriptor file = open_path(location, O_RDWR | O_CREAT, S_IRUSR | S_IWUSR);
  unlink(location.c_str());
  return file;
}

void ContentHistory::evict_snapshots(FileId id, std::uint64_t size) {
  const auto is_in_memory = [](const SnapshotKey& key) { return std::get<1>(key) <= max_memory_snapshot_bytes; };
  const auto evict_if = [&](const auto& should_evict) {
    std::erase_if(snapshot_order_,
                  [&](const SnapshotKey& key) { return should_evict(key) && snapshots_.erase(key) != 0; });
  };
  std::size_t count = std::ranges::count_if(snapshot_order_, is_in_memory);
  if (size <= max_memory_snapshot_bytes) {
    return evict_if([&](const SnapshotKey& key) { return is_in_memory(key) && count-- >= max_memory_snapshot_count; });
  }
  count = snapshot_order_.size() - count;
  const std::string directory = get_parent_path(private_files_.allocate_location());
  // The earlier versions of a file, and removed files, would fill the disk.
  evict_if([&](const SnapshotKey& key) {
    const FileId other_id = std::get<FileId>(key);
    return !is_in_memory(key) && (count-- >= get_max_file_snapshot_count() || other_id == id ||
                                  read_file_id(snapshots_.at(key).source_location) != other_id);
  });
  if (measure_free_bytes(directory) < 2 * size + reserved_copy_bytes) evict_if(std::not_fn(is_in_memory));
}

ContentHistory::Snapshot& ContentHistory::get_snapshot(const FileState& file, FileId id,
                                                       const FileAttributes& attributes) {
  const SnapshotKey key{id, attributes.size, attributes.modification_time};
  if (const auto snapshot = snapshots_.find(key); snapshot != snapshots_.end()) return snapshot->second;
  evict_snapshots(id, attributes.size);
  Descriptor content = create_file(attributes.size);
  check_system_call(ftruncate(content.get(), attributes.size), "ftruncate");
  if (struct stat status{}; stat(file.location.c_str(), &status) == 0)
    std::ignore = fchown(content.get(), -1, status.st_gid);
  snapshot_order_.push_back(key);
  return snapshots_[key] = {.file = std::move(content), .source_location = file.location};
}

void ContentHistory::update_snapshot(Snapshot& snapshot, const FileState& file, FileId id,
                                     const FileAttributes& attributes, const std::vector<Record*>& records) {
  const Descriptor source = open_location(file, O_RDONLY);
  const auto now = std::chrono::steady_clock::now();
  if (const std::int64_t change_time = read_change_time(get_descriptor_path(source));
      change_time != snapshot.change_time) {
    snapshot.change_time = change_time;
    snapshot.observation_time = now;
    if (snapshot.record_number == 0) snapshot.record_number.reset();
  }
  const std::uint64_t record_number = records.empty() ? 0 : records.front()->number;
  if (snapshot.record_number == record_number && (record_number != 0 || !mapped_ids_.contains(id))) return;

  // Tasks may be reading a filled snapshot.
  Descriptor new_file = snapshot.is_filled ? create_file(attributes.size) : Descriptor();
  const Descriptor& content = snapshot.is_filled ? new_file : snapshot.file;
  copy_range(source, 0, attributes.size, content, 0);
  for (auto entry = records.rbegin(); entry != records.rend(); ++entry) {
    const Record& record = **entry;
    if (!record.failure.empty()) throw Error(record.failure);
    if (record.location.empty() && record.bytes.empty()) continue;
    copy_range(record.location.empty() ? create_memory_file(record.bytes) : open_path(record.location, O_RDONLY), 0,
               unknown_size, content, record.offset);
  }
  check_system_call(ftruncate(content.get(), attributes.size), "ftruncate");
  // `cp`, for one, needs the same inode from stat() and from open().
  if (snapshot.is_filled && !have_equal_content(new_file, snapshot.file)) snapshot.file = std::move(new_file);
  snapshot.is_filled = true;
  const bool is_known =
      record_number != 0 || now - snapshot.observation_time > get_time_resolution(snapshot.change_time);
  snapshot.record_number = is_known ? std::optional(record_number) : std::nullopt;
}

std::vector<ContentHistory::Record*> ContentHistory::list_records(const FileState& file, std::uint64_t position) {
  std::vector<Record*> records;
  if (const auto entry = records_.find(get_original_id(file)); entry != records_.end()) {
    for (auto record = std::ranges::upper_bound(entry->second, position, {}, &Record::end_position);
         record != entry->second.end() && (!file.origin || record->number < file.origin->record_count); ++record) {
      records.push_back(&*record);
    }
  }
  return records;
}

FileId ContentHistory::get_snapshot_id(const FileState& file, std::uint64_t position) {
  const FileId id = get_original_id(file);
  const auto released = released_positions_.find(id);
  std::uint64_t change_position = released != released_positions_.end() ? released->second : 0;
  if (const auto entry = records_.find(id); entry != records_.end()) {
    const auto later = std::ranges::upper_bound(entry->second, position, {}, &Record::end_position);
    if (later != entry->second.begin()) change_position = std::prev(later)->end_position;
  }
  const FileAttributes& attributes = get_launch_attributes(file, list_records(file, position));
  const std::array<std::uint64_t, 4> parts{id.second, change_position, attributes.size,
                                           static_cast<std::uint64_t>(attributes.modification_time)};
  return {id.first, XXH3_64bits(parts.data(), sizeof parts) >> 1U};
}

const FileAttributes& ContentHistory::get_launch_attributes(const FileAttributes& file,
                                                            const std::vector<Record*>& records) {
  return records.empty() ? file : records.front()->attributes;
}

std::optional<std::int64_t> ContentHistory::find_current_change_time(const FileState& file, std::uint64_t position) {
  const FileId id = get_original_id(file);
  const auto snapshot = snapshots_.find({id, file.size, file.modification_time});
  const bool is_current = snapshot != snapshots_.end() && snapshot->second.record_number == 0 && !file.origin &&
                          !mapped_ids_.contains(id) && list_records(file, position).empty();
  return is_current ? std::optional(snapshot->second.change_time) : std::nullopt;
}

std::string ContentHistory::locate_snapshot(const FileState& file, std::uint64_t position, const std::string& name) {
  const std::vector<Record*> records = list_records(file, position);
  if (records.empty()) return "";
  if (records.front()->executable_location.empty()) {
    const std::string location = private_files_.allocate_location() + '/' + get_file_name(file.path);
    std::filesystem::create_directory(get_parent_path(location));
    copy_open_file(open_snapshot(file, position, O_RDONLY, name), open_path(location, O_WRONLY | O_CREAT, S_IRWXU),
                   name);
    records.front()->executable_location = location;
  }
  return records.front()->executable_location;
}

Descriptor ContentHistory::open_snapshot(const FileState& file, std::uint64_t position, int flags,
                                         const std::string& name) {
  const bool needs_content = (flags & O_PATH) == 0;
  if (needs_content && access(file.location.c_str(), R_OK) != 0 && errno == EACCES) throw_errno(EACCES);
  const FileId id = get_original_id(file);
  const std::vector<Record*> records = list_records(file, position);
  const FileAttributes& attributes = get_launch_attributes(file, records);
  try {
    Snapshot& snapshot = get_snapshot(file, id, attributes);
    if (needs_content) update_snapshot(snapshot, file, id, attributes, records);
    // A process that has inherited the snapshot sees its status change time.
    if (read_attributes(snapshot.file) != attributes) set_attributes(get_descriptor_path(snapshot.file), attributes);
    return open_path(get_descriptor_path(snapshot.file), flags & ~(O_NOFOLLOW | O_CREAT | O_TRUNC | O_DIRECT));
  } catch (const std::runtime_error& error) {
    throw Error(fmt::format("a task reads {}, whose content at its launch cannot be kept: {}", name, error.what()));
  }
}

}  // namespace reprise::files
