#include "files/server/created_outputs.hpp"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <cstring>

#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

constexpr std::int64_t any_modification_time = INT64_MIN;
/// The file is compacted when it exceeds twice the size of its current records by this many bytes.
constexpr std::uint64_t max_excess_bytes = 4096;

}  // namespace

std::uint64_t CreatedOutputs::hash_path(const std::string& path) const {
  const std::string name = shorten_path(path, working_directory_);
  return XXH3_64bits(name.data(), name.size());
}

Path CreatedOutputs::get_file_path() { return journal_.get_output_directory().parent_path() / "created-outputs"; }

void CreatedOutputs::load_records() {
  if (std::exchange(loaded_epoch_, role_.epoch) == role_.epoch || !journal_.is_created()) return;
  const Descriptor file(open(get_file_path().c_str(), O_RDONLY | O_CLOEXEC));
  const std::string bytes = file.get() < 0 ? "" : read_bytes(file);
  for (std::size_t offset = 0; offset + sizeof(RecordPair) <= bytes.size(); offset += sizeof(RecordPair)) {
    RecordPair records;
    std::memcpy(records.data(), &bytes[offset], sizeof records);
    records_[records[0].path_hash] = records;
  }
}

const CreatedOutputs::Record* CreatedOutputs::find_record(const std::string& path) {
  load_records();
  const auto records = records_.find(hash_path(path));
  if (records == records_.end() || !read_attributes(path).exists()) return nullptr;
  const std::int64_t time = read_modification_time(path);
  for (const Record& record : records->second) {
    if (matches_time(time, record.modification_time) || record.modification_time == any_modification_time)
      return &record;
  }
  return nullptr;
}

void CreatedOutputs::append_records(RecordPair records) try {
  records_[records[0].path_hash] = records;
  const Descriptor file = open_path(get_file_path(), O_WRONLY | O_APPEND | O_CREAT, 0600);
  // A full disk may have torn the last pair, and `cp -al` may have linked the file.
  if (const FileAttributes attributes = read_attributes(file);
      attributes.size % sizeof records == 0 && attributes.link_count == 1 &&
      attributes.size < 2 * records_.size() * sizeof records + max_excess_bytes) {
    check_system_call(write(file.get(), records.data(), sizeof records), "write");
    return;
  }
  std::string bytes;
  for (const auto& [path_hash, current] : records_)
    bytes.append(reinterpret_cast<const char*>(current.data()), sizeof current);
  write_file_atomically(get_system_disk(), get_file_path(), bytes, OpenMode::replace_private);
} catch (const std::system_error&) {  // A full disk of the journal must not prevent a publication.
}

void CreatedOutputs::add_output(const std::string& path, const std::string& location, std::uint64_t version) {
  const Record* previous = find_record(path);
  if (previous == nullptr && read_attributes(path).exists()) return;
  const Record record{hash_path(path), read_modification_time(location), {version, role_.epoch}};
  append_records({record, previous != nullptr ? *previous : record});
}

void CreatedOutputs::add_program_file(const std::string& path) {
  load_records();
  const auto records = records_.find(hash_path(path));
  if (records == records_.end() || records->second[0].modification_time == any_modification_time) return;
  const Record record{records->first, any_modification_time, records->second[0].origin};
  append_records({record, record});
}

bool CreatedOutputs::has_program_file(const std::string& path) {
  const Record* record = find_record(path);
  return record != nullptr && record->modification_time == any_modification_time;
}

bool CreatedOutputs::is_of_other_branch(const std::string& path) {
  const Record* record = role_.epoch > 1 ? find_record(path) : nullptr;
  return record != nullptr &&
         !journal_.get_epoch_tree().is_ancestor(record->origin, {role_.start_position, role_.start_epoch});
}

}  // namespace reprise::files
