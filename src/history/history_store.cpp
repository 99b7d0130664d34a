#include "history/history_store.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <set>

#include "encoding/scalars.hpp"
#include "reprise/error.hpp"

namespace reprise::history {
namespace {

using nlohmann::json;

/// In a staging directory.
constexpr const char* new_store_name = ".new-store";
constexpr const char* new_file_name = ".new-file";

constexpr std::size_t max_open_file_count = 32;

std::string format_metadata(const json& documents) {
  return format_document({{"zarr_consolidated_format", 1}, {"metadata", documents}});
}

json read_documents(Disk& disk, const Path& store) {
  const json metadata = json::parse(read_file(disk, store / metadata_name), nullptr, false);
  return metadata.is_object() ? metadata.value("metadata", json()) : json();
}

std::vector<std::string> list_array_names(const json& documents) {
  std::vector<std::string> names;
  for (const auto& [key, document] : documents.items()) {
    if (key.ends_with("/.zarray")) names.push_back(key.substr(0, key.rfind('/')));
  }
  return names;
}

json get_attribute(const json& documents, const std::string& array_name, const char* name) {
  return documents.value(array_name + "/.zattrs", json::object()).value(name, json());
}

bool is_record_array(const json& documents, const std::string& name) {
  const json dimensions = get_attribute(documents, name, "_ARRAY_DIMENSIONS");
  return dimensions.is_array() && !dimensions.empty() && dimensions.front() == time_name;
}

/// Returns what follows the first index in the key of each chunk, such as ".0.3".
std::vector<std::string> list_key_suffixes(const json& array, std::size_t first_dimension) {
  std::vector<std::string> suffixes{""};
  for (std::size_t dimension = first_dimension; dimension < array.at("shape").size(); ++dimension) {
    const std::size_t length = array.at("shape").at(dimension);
    const std::size_t chunk_length = std::max<std::size_t>(1, array.at("chunks").at(dimension));
    std::vector<std::string> longer_suffixes;
    for (const std::string& suffix : suffixes) {
      for (std::size_t index = 0; index * chunk_length < length; ++index)
        longer_suffixes.push_back(fmt::format("{}.{}", suffix, index));
    }
    suffixes = std::move(longer_suffixes);
  }
  return suffixes;
}

void write_durable_file(Disk& disk, const Path& path, std::string_view content) {
  const auto file = disk.open_file(path, OpenMode::replace);
  file->write(0, content);
  file->sync();
  file->close();
}

}  // namespace

std::string format_document(const json& document) { return document.dump(2, ' ', true) + '\n'; }

struct HistoryStore::RecordArray {
  std::string name;
  std::size_t records_per_chunk = 1;
  std::size_t record_bytes = 0;  ///< Within one chunk, before compression.
  std::vector<std::string> key_suffixes;

  [[nodiscard]] std::string get_chunk_name(std::size_t record, const std::string& suffix) const {
    return fmt::format("{}/{}{}", name, record / records_per_chunk, suffix);
  }
  [[nodiscard]] std::size_t get_offset(std::size_t record) const { return record % records_per_chunk * record_bytes; }
};

std::vector<HistoryStore::RecordArray> HistoryStore::list_record_arrays(const json& documents) {
  std::vector<RecordArray> arrays;
  for (const std::string& name : list_array_names(documents)) {
    if (!is_record_array(documents, name)) continue;
    const json& array = documents.at(name + "/.zarray");
    const std::vector<std::size_t> chunk_shape = array.at("chunks");
    const std::string data_type = array.at("dtype");
    std::size_t record_bytes = is_supported_type(data_type) ? get_scalar_size(data_type) : 0;
    for (std::size_t dimension = 1; dimension < chunk_shape.size(); ++dimension) record_bytes *= chunk_shape[dimension];
    arrays.push_back({name, std::max<std::size_t>(1, chunk_shape.at(0)), record_bytes, list_key_suffixes(array, 1)});
  }
  return arrays;
}

void HistoryStore::throw_conflict(const std::string& cause) const {
  throw Error(fmt::format("cannot append to the history '{}': {}. Move it aside, and the run begins a new one",
                          path_.string(), cause));
}

bool HistoryStore::read_metadata() {
  if (!disk_.exists(path_) || (disk_.get_status(path_).is_directory && disk_.list_directory(path_).empty()))
    return false;
  try {
    documents_ = disk_.get_status(path_).is_directory && disk_.exists(path_ / metadata_name)
                     ? read_documents(disk_, path_)
                     : json();
    const json& time = documents_.at(std::string(time_name) + "/.zarray");
    list_record_arrays(documents_);  // Throws if one is malformed.
    if (is_record_array(documents_, time_name) && time.at("dtype") == "<f8" && time.at("compressor").is_null() &&
        time.at("shape").at(0).is_number_unsigned() && time.at("chunks").at(0).get<std::size_t>() > 1)
      return true;
  } catch (const json::exception&) {  // Reported below.
  }
  throw_conflict("it is not a store of append_fields");
}

std::size_t HistoryStore::get_record_count() const {
  return documents_.at(std::string(time_name) + "/.zarray").at("shape").at(0);
}

double HistoryStore::read_time(std::size_t index) {
  const std::size_t chunk_length = documents_.at(std::string(time_name) + "/.zarray").at("chunks").at(0);
  const std::string name = fmt::format("{}/{}", time_name, index / chunk_length);
  double time = 0;
  const std::string bytes =
      disk_.exists(path_ / name)
          ? disk_.open_file(path_ / name, OpenMode::read)->read(index % chunk_length * sizeof(time), sizeof(time))
          : "";
  if (bytes.size() != sizeof(time)) throw_conflict(fmt::format("its chunk {} is missing or truncated", name));
  std::memcpy(&time, bytes.data(), sizeof(time));
  return time;
}

std::size_t HistoryStore::count_records_until(double time) {
  std::size_t end = get_record_count();
  if (end == 0 || read_time(end - 1) <= time) return end;
  std::size_t begin = 0;
  while (begin != end) {
    const std::size_t middle = (begin + end) / 2;
    read_time(middle) <= time ? begin = middle + 1 : end = middle;
  }
  return begin;
}

std::optional<TimeRange> HistoryStore::read_time_range() {
  if (!read_metadata() || get_record_count() == 0) return std::nullopt;
  return TimeRange{read_time(0), read_time(get_record_count() - 1)};
}

std::uint64_t HistoryStore::hash_record(std::size_t index) {
  std::uint64_t hash = 0;
  for (const RecordArray& array : list_record_arrays(documents_)) {
    for (const std::string& suffix : array.key_suffixes) {
      const Path path = path_ / array.get_chunk_name(index, suffix);
      if (!disk_.exists(path)) continue;
      hash +=
          hash_member(array.get_chunk_name(0, suffix),
                      array.records_per_chunk == 1
                          ? read_file(disk_, path)
                          : disk_.open_file(path, OpenMode::read)->read(array.get_offset(index), array.record_bytes));
    }
  }
  return hash;
}

bool HistoryStore::has_record(const RecordStamp& stamp) {
  const std::size_t count = read_metadata() ? count_records_until(stamp.time) : 0;
  return count != 0 && hash_record(count - 1) == stamp.hash;
}

void HistoryStore::check_record_arrays(const json& staged_documents) const {
  std::set<std::string> names;
  for (const json* documents : {&documents_, &staged_documents}) {
    for (const RecordArray& array : list_record_arrays(*documents)) names.insert(array.name);
  }
  for (const std::string& name : names) {
    const std::string key = name + "/.zarray";
    if (!documents_.contains(key)) throw_conflict(fmt::format("it has no array \"{}\"", name));
    if (!staged_documents.contains(key)) throw_conflict(fmt::format("the record lacks its array \"{}\"", name));
    const auto check_equal = [&](const std::string& member, const json& stored, const json& staged) {
      if (stored == staged) return;
      throw_conflict(fmt::format("the {} of its array \"{}\" is {}, but that of the record is {}", member, name,
                                 stored.dump(), staged.dump()));
    };
    for (const char* attribute : {"_ARRAY_DIMENSIONS", "units", "calendar", "cell_methods"})
      check_equal(attribute, get_attribute(documents_, name, attribute),
                  get_attribute(staged_documents, name, attribute));
    json staged_array = staged_documents.at(key);
    staged_array["shape"][0] = documents_.at(key).at("shape").at(0);
    for (const char* member : {"shape", "dtype", "chunks", "compressor", "filters", "order", "fill_value"})
      check_equal(member, documents_.at(key).value(member, json()), staged_array.at(member));
  }
}

void HistoryStore::create_store(const Path& staging_path, const json& staged_documents) {
  const Path store = staging_path / new_store_name;
  disk_.create_directory(store);
  documents_ = {{".zgroup", staged_documents.at(".zgroup")}, {".zattrs", staged_documents.at(".zattrs")}};
  const std::vector<RecordArray> arrays = list_record_arrays(staged_documents);
  for (const RecordArray& array : arrays) {
    disk_.create_directory(store / array.name);
    for (const char* file : {"/.zarray", "/.zattrs"})
      documents_[array.name + file] = staged_documents.at(array.name + file);
    documents_[array.name + "/.zarray"]["shape"][0] = 0;
  }
  for (const auto& [name, document] : documents_.items())
    write_durable_file(disk_, store / name, format_document(document));
  write_durable_file(disk_, store / metadata_name, format_metadata(documents_));
  for (const RecordArray& array : arrays) disk_.sync_directory(store / array.name);
  disk_.sync_directory(store);
  disk_.remove_empty_directory(path_);
  disk_.rename(store, path_);
}

void HistoryStore::add_constant_arrays(const Path& staging_path, const json& staged_documents, bool should_compare) {
  std::vector<std::string> new_names;
  for (const std::string& name : list_array_names(staged_documents)) {
    if (is_record_array(staged_documents, name)) continue;
    const std::vector<std::string> suffixes = list_key_suffixes(staged_documents.at(name + "/.zarray"), 0);
    const auto get_chunk_name = [&](const std::string& suffix) { return name + '/' + suffix.substr(1); };
    const auto is_staged = [&](const std::string& suffix) {
      return disk_.exists(staging_path / get_chunk_name(suffix));
    };
    if (!documents_.contains(name + "/.zarray")) {
      // A call that has failed may have moved the array already.
      const bool is_moved =
          !disk_.exists(staging_path / name) && disk_.exists(path_ / name / ".zarray") &&
          read_file(disk_, path_ / name / ".zarray") == format_document(staged_documents.at(name + "/.zarray"));
      if (is_moved || std::ranges::all_of(suffixes, is_staged)) new_names.push_back(name);
      continue;
    }
    const auto has_equal_chunk = [&](const std::string& suffix) {
      const std::string chunk_name = get_chunk_name(suffix);
      return !is_staged(suffix) ||
             (disk_.exists(path_ / chunk_name) &&
              read_file(disk_, path_ / chunk_name) == read_file(disk_, staging_path / chunk_name));
    };
    if (should_compare && !std::ranges::all_of(suffixes, has_equal_chunk))
      throw_conflict(fmt::format("its constant array \"{}\" has other values", name));
  }
  for (const std::string& name : new_names) {
    for (const char* file : {"/.zarray", "/.zattrs"}) documents_[name + file] = staged_documents.at(name + file);
    if (!disk_.exists(staging_path / name) && disk_.exists(path_ / name)) continue;
    disk_.create_directory(staging_path / name);
    for (const char* file : {"/.zarray", "/.zattrs"})
      write_durable_file(disk_, staging_path / (name + file), format_document(documents_.at(name + file)));
    disk_.sync_directory(staging_path / name);
    if (disk_.exists(path_ / name)) {
      disk_.rename(path_ / name, staging_path / new_store_name);
      disk_.remove(staging_path / new_store_name);
    }
    disk_.rename(staging_path / name, path_ / name);
  }
  if (new_names.empty()) return;
  disk_.sync_directory(path_);
  publish_metadata(staging_path);
}

void HistoryStore::replace_files(const Path& staging_path, const std::map<std::string, std::string>& contents) {
  const auto get_source = [&](std::size_t index) { return staging_path / fmt::format("{}-{}", new_file_name, index); };
  for (auto group = contents.begin(); group != contents.end();) {
    std::vector<std::unique_ptr<File>> files;
    for (auto entry = group; entry != contents.end() && files.size() < max_open_file_count; ++entry) {
      files.push_back(disk_.open_file(get_source(files.size()), OpenMode::replace));
      files.back()->write(0, entry->second);
      files.back()->start_sync();
    }
    for (const auto& file : files) {
      file->sync();
      file->close();
    }
    for (std::size_t index = 0; index < files.size(); ++index, ++group)
      disk_.rename(get_source(index), path_ / group->first);
  }
}

void HistoryStore::publish_metadata(const Path& staging_path) {
  replace_files(staging_path, {{metadata_name, format_metadata(documents_)}});
  disk_.sync_directory(path_);
}

void HistoryStore::move_chunks(std::span<const StagedRecord> records, std::size_t first_index) {
  const std::vector<RecordArray> arrays = list_record_arrays(documents_);
  std::map<std::string, std::string> shared_chunks;  // Those with several records.
  for (std::size_t index = first_index; index < first_index + records.size(); ++index) {
    for (const RecordArray& array : arrays) {
      for (const std::string& suffix : array.key_suffixes) {
        const Path source = records[index - first_index].staging_path / array.get_chunk_name(0, suffix);
        const std::string name = array.get_chunk_name(index, suffix);
        if (array.records_per_chunk != 1) {
          std::string& bytes = shared_chunks[name];
          if (bytes.empty() && disk_.exists(path_ / name)) bytes = read_file(disk_, path_ / name);
          bytes.resize(array.records_per_chunk * array.record_bytes);
          read_file(disk_, source).copy(&bytes[array.get_offset(index)], array.record_bytes);
        } else if (disk_.exists(source) || !disk_.exists(path_ / name)) {  // A call that has failed may have moved it.
          disk_.rename(source, path_ / name);
        }
      }
    }
  }
  replace_files(records.front().staging_path, shared_chunks);
  for (const RecordArray& array : arrays) disk_.sync_directory(path_ / array.name);
}

// The shape in a .zarray is never smaller than that in .zmetadata, so only the latter tells whether a call is complete.
void HistoryStore::publish_record_count(const Path& staging_path, std::size_t record_count) {
  const bool is_shrinking = record_count < get_record_count();
  const bool is_growing = record_count > get_record_count();
  const std::vector<RecordArray> arrays = list_record_arrays(documents_);
  for (const RecordArray& array : arrays) documents_[array.name + "/.zarray"]["shape"][0] = record_count;
  if (is_shrinking) publish_metadata(staging_path);
  std::map<std::string, std::string> texts;
  for (const RecordArray& array : arrays) {
    const std::string name = array.name + "/.zarray";
    const std::string text = format_document(documents_.at(name));
    if (is_growing || read_file(disk_, path_ / name) != text) texts[name] = text;
  }
  replace_files(staging_path, texts);
  for (const RecordArray& array : arrays) disk_.sync_directory(path_ / array.name);
  if (is_growing) publish_metadata(staging_path);
}

std::size_t HistoryStore::count_similar_records(std::span<const StagedRecord> records, const json& staged_documents) {
  const auto is_stored = [this](const std::string& name) { return documents_.contains(name + "/.zarray"); };
  // A later record may have the chunks of a constant array that the store lacks.
  if (records.size() == 1 || !std::ranges::all_of(list_array_names(staged_documents), is_stored)) return 1;
  const std::string metadata = read_file(disk_, records.front().staging_path / metadata_name);
  const auto is_different = [&](const StagedRecord& previous, const StagedRecord& record) {
    return record.stamp.previous_time != previous.stamp.time || record.stamp.time <= previous.stamp.time ||
           read_file(disk_, record.staging_path / metadata_name) != metadata;
  };
  return std::min<std::size_t>(records.size(), std::ranges::adjacent_find(records, is_different) - records.begin() + 1);
}

void HistoryStore::append_record(const Path& staging_path, const RecordStamp& stamp) {
  append_records(std::array{StagedRecord{staging_path, stamp}});
}

std::size_t HistoryStore::append_records(std::span<const StagedRecord> records) {
  const auto& [staging_path, stamp] = records.front();
  const json staged_documents = read_documents(disk_, staging_path);
  const bool is_new = !read_metadata();
  if (is_new) create_store(staging_path, staged_documents);
  check_record_arrays(staged_documents);
  const std::size_t record_count = get_record_count();
  const bool is_first = stamp.previous_time == no_time;
  if (stamp.time <= stamp.previous_time && record_count != 0) {
    throw Error(fmt::format("cannot append to the history '{}': the time {} does not follow the previous time {}",
                            path_.string(), stamp.time, stamp.previous_time));
  }
  const std::size_t index = count_records_until(is_first ? std::nextafter(stamp.time, no_time) : stamp.previous_time);
  if (!is_first && index != 0 && read_time(index - 1) != stamp.previous_time)
    throw_conflict(fmt::format("it lacks the run's record of time {}", stamp.previous_time));
  const bool is_repeated = index != record_count && hash_record(index) == stamp.hash;
  if (index != record_count && !is_repeated && read_time(index) <= stamp.protected_time) {
    throw_conflict(
        fmt::format("it has other records from time {} on, which another run or branch has written", read_time(index)));
  }
  add_constant_arrays(staging_path, staged_documents, is_first);
  if (index == 0) disk_.sync_directory(path_.parent_path());
  if (is_repeated) {
    disk_.sync_directory(path_);  // Its writer may have failed before that.
    return 1;
  }
  if (index != record_count) publish_record_count(staging_path, index);
  const std::size_t count = count_similar_records(records, staged_documents);
  move_chunks(records.first(count), index);
  publish_record_count(staging_path, index + count);
  return count;
}

void HistoryStore::hide_later_records(const Path& staging_path, double time) {
  if (read_metadata()) publish_record_count(staging_path, count_records_until(time));
}

void HistoryStore::remove_hidden_records(const Path& staging_path) {
  if (!read_metadata()) return;
  const std::size_t record_count = get_record_count();
  for (const RecordArray& array : list_record_arrays(documents_)) {
    for (const std::string& key : disk_.list_directory(path_ / array.name)) {
      if (key.find_first_not_of("0123456789.") != std::string::npos) continue;
      const std::size_t first_record = std::strtoull(key.c_str(), nullptr, 10) * array.records_per_chunk;
      const std::string name = array.name + '/' + key;
      if (first_record >= record_count) {
        disk_.rename(path_ / name, staging_path / new_file_name);
      } else if (first_record + array.records_per_chunk > record_count) {
        std::string bytes = read_file(disk_, path_ / name);
        const std::size_t size = bytes.size();
        if (bytes.find_first_not_of('\0', array.get_offset(record_count)) == std::string::npos) continue;
        bytes.resize(array.get_offset(record_count));
        bytes.resize(size);
        replace_files(staging_path, {{name, bytes}});
      }
    }
  }
}

}  // namespace reprise::history
