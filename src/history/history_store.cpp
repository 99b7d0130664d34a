#include "history/history_store.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <system_error>

#include "encoding/blosc_chunks.hpp"
#include "encoding/scalars.hpp"
#include "reprise/error.hpp"

namespace reprise::history {
namespace {

using nlohmann::json;

/// In a staging directory.
constexpr const char* new_store_name = ".new-store";
constexpr const char* new_file_name = ".new-file";

constexpr const char* time_array_key = "time/.zarray";
constexpr std::size_t max_open_file_count = 32;
constexpr std::size_t copied_batch_size = 64;

void write_durable_file(Disk& disk, const Path& path, std::string_view content) {
  const auto file = disk.open_file(path, OpenMode::replace);
  file->write(0, content);
  file->sync();
  file->close();
}

bool contains_file(Disk& disk, const Path& path) {
  return !disk.get_status(path).is_directory ||
         std::ranges::any_of(disk.list_directory(path),
                             [&](const std::string& name) { return contains_file(disk, path / name); });
}

/// Whether two chunks of `array` are equal wherever neither has the value of a cell in an omitted tile.
bool have_equal_wet_cells(const json& array, std::string_view chunk, std::string_view other_chunk) {
  const std::string data_type = array.at("dtype");
  const std::size_t size = get_scalar_size(data_type);
  const json& fill_value = array.at("fill_value");
  const std::string marker =
      encode_scalar(data_type, fill_value.is_null() ? json("NaN") : fill_value).value_or(std::string(size, '\0'));
  const auto values = decompress_chunk(chunk);
  const auto other_values = decompress_chunk(other_chunk);
  if (!values || !other_values || values->size() != other_values->size()) return false;
  for (std::size_t offset = 0; offset < values->size(); offset += size) {
    const std::string_view value = std::string_view(*values).substr(offset, size);
    const std::string_view other_value = std::string_view(*other_values).substr(offset, size);
    if (value != other_value && value != marker && other_value != marker) return false;
  }
  return true;
}

}  // namespace

HistoryStore::HistoryStore(Disk& disk, Path path, ArrayNames own_arrays)
    : disk_(disk), path_(std::move(path)), own_arrays_(std::move(own_arrays)) {
  std::shared_ptr<const Path> directory;
  try {
    if (disk_.get_status(path_).is_directory) directory = disk_.pin_directory(path_);
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::no_such_file_or_directory) return;
    throw;
  }
  const bool has_metadata = directory && disk_.exists(*directory / metadata_name);
  if (directory && !has_metadata && !contains_file(disk_, *directory)) return;
  try {
    if (has_metadata) documents_ = read_documents(disk_, *directory);
    const json& time = documents_.at(time_array_key);
    const std::vector<RecordArray> arrays = list_record_arrays(documents_);  // Throws if one is malformed.
    if (std::ranges::count(arrays, time_name, &RecordArray::name) != 0 && time.at("dtype") == "<f8" &&
        time.at("compressor").is_null() && time.at("shape").at(0).is_number_unsigned() &&
        time.at("chunks").at(0).get<std::size_t>() > 1)
      directory_ = std::move(directory);
  } catch (const json::exception&) {  // Reported below.
  }
  if (!directory_) throw_conflict("it is not a store of append_fields");
}

void HistoryStore::throw_conflict(const std::string& cause) const {
  throw Error(fmt::format("cannot append to the history '{}': {}. Move it aside, and the run begins a new one",
                          path_.string(), cause));
}

std::size_t HistoryStore::get_record_count() const {
  return exists() ? documents_.at(time_array_key).at("shape").at(0).get<std::size_t>() : 0;
}

bool HistoryStore::is_own(const RecordArray& array) const {
  if (!own_arrays_.empty()) return own_arrays_.contains(array.name);
  return array.records_per_chunk == 1 || documents_.at(array.name + "/.zarray").at("compressor").is_null();
}

std::vector<RecordArray> HistoryStore::list_own_record_arrays() const {
  std::vector<RecordArray> arrays = list_record_arrays(documents_);
  std::erase_if(arrays, [this](const RecordArray& array) { return !is_own(array); });
  return arrays;
}

ArrayNames HistoryStore::list_own_arrays() const {
  ArrayNames names;
  for (RecordArray& array : list_own_record_arrays()) names.insert(std::move(array.name));
  return names;
}

double HistoryStore::read_time(std::size_t index) const {
  const RecordArray times{time_name, documents_.at(time_array_key).at("chunks").at(0), sizeof(double), {}};
  const std::string bytes = read_record_part(times, index, "").value_or("");
  double time = 0;
  if (bytes.size() != sizeof(time))
    throw_conflict(fmt::format("its chunk {} is missing or truncated", times.get_chunk_name(index, "")));
  std::memcpy(&time, bytes.data(), sizeof(time));
  return time;
}

std::size_t HistoryStore::count_records_until(double time) const {
  std::size_t end = get_record_count();
  if (end == 0 || read_time(end - 1) <= time) return end;
  std::size_t begin = 0;
  while (begin != end) {
    const std::size_t middle = (begin + end) / 2;
    read_time(middle) <= time ? begin = middle + 1 : end = middle;
  }
  return begin;
}

std::size_t HistoryStore::count_records_before(double time) const {
  const std::size_t count = count_records_until(time);
  return count != 0 && read_time(count - 1) == time ? count - 1 : count;
}

std::optional<std::string> HistoryStore::read_record_part(const RecordArray& array, std::size_t index,
                                                          const std::string& suffix) const {
  const Path path = *directory_ / array.get_chunk_name(index, suffix);
  if (!disk_.exists(path)) return std::nullopt;
  if (array.records_per_chunk == 1) return read_file(disk_, path);
  return disk_.open_file(path, OpenMode::read)->read(array.get_offset(index), array.record_bytes);
}

std::uint64_t HistoryStore::hash_record(std::size_t index) const {
  std::uint64_t hash = 0;
  for (const RecordArray& array : list_own_record_arrays()) {
    for (const std::string& suffix : array.key_suffixes) {
      if (const auto bytes = read_record_part(array, index, suffix))
        hash += hash_member(array.get_chunk_name(0, suffix), *bytes);
    }
  }
  return hash;
}

std::optional<std::size_t> HistoryStore::find_record(const RecordStamp& stamp) const {
  const std::size_t count = count_records_until(stamp.time);
  const bool is_found = count != 0 && read_time(count - 1) == stamp.time && hash_record(count - 1) == stamp.hash;
  return is_found ? std::optional(count - 1) : std::nullopt;
}

void HistoryStore::check_record_arrays(const json& staged_documents, bool may_lack_arrays) const {
  const ArrayNames staged_names = list_record_array_names(staged_documents);
  for (const std::string& name : staged_names) {
    if (const auto difference = find_array_difference(documents_, staged_documents, name)) throw_conflict(*difference);
  }
  for (const std::string& name : list_record_array_names(documents_)) {
    if (!may_lack_arrays && !staged_names.contains(name))
      throw_conflict(fmt::format("the record lacks its array \"{}\"", name));
  }
}

void HistoryStore::check_constant_arrays(const Path& staging_path, const json& staged_documents) const {
  for (const std::string& name : list_constant_names(staged_documents)) {
    if (!documents_.contains(name + "/.zarray")) continue;
    if (const auto difference = find_attribute_difference(documents_, staged_documents, name))
      throw_conflict(*difference);
    const bool has_omitted_tiles =
        disk_.exists(staging_path / omitted_tiles_name) || has_constant_omitted_tiles(documents_, name);
    const auto is_equal = [&](const std::string& chunk_name) {
      if (!disk_.exists(staging_path / chunk_name)) return true;
      if (!disk_.exists(*directory_ / chunk_name)) return false;
      const std::string stored = read_file(disk_, *directory_ / chunk_name);
      const std::string staged = read_file(disk_, staging_path / chunk_name);
      return stored == staged ||
             (has_omitted_tiles && have_equal_wet_cells(staged_documents.at(name + "/.zarray"), stored, staged));
    };
    if (!std::ranges::all_of(list_constant_chunks(staged_documents, name), is_equal))
      throw_conflict(fmt::format("its constant array \"{}\" has other values", name));
  }
}

std::vector<std::string> HistoryStore::list_missing_constants(const json& staged_documents) const {
  std::vector<std::string> names = list_constant_names(staged_documents);
  std::erase_if(names, [this](const std::string& name) { return documents_.contains(name + "/.zarray"); });
  return names;
}

void HistoryStore::create_store(const Path& staging_path, const json& staged_documents) {
  const Path store = staging_path / new_store_name;
  disk_.create_directory(store);
  documents_ = {{".zgroup", staged_documents.at(".zgroup")},
                {".zattrs", staged_documents.value(".zattrs", json::object())}};
  const ArrayNames names = list_record_array_names(staged_documents);
  for (const std::string& name : names) {
    disk_.create_directory(store / name);
    for (const char* file : {"/.zarray", "/.zattrs"}) documents_[name + file] = staged_documents.at(name + file);
    documents_[name + "/.zarray"]["shape"][0] = 0;
  }
  for (const auto& [name, document] : documents_.items())
    write_durable_file(disk_, store / name, format_document(document));
  write_durable_file(disk_, store / metadata_name, format_documents(documents_));
  for (const std::string& name : names) disk_.sync_directory(store / name);
  disk_.sync_directory(store);
  if (disk_.exists(path_)) {
    for (const std::string& name : disk_.list_directory(path_)) disk_.remove_empty_directory(path_ / name);
    disk_.remove_empty_directory(path_);
  }
  const auto directory = disk_.pin_directory(store);
  disk_.rename(store, path_);
  directory_ = *directory != store ? directory : disk_.pin_directory(path_);
}

void HistoryStore::add_constant_arrays(const Path& staging_path, const json& staged_documents) {
  const Path& store = *directory_;
  std::vector<std::string> names = list_missing_constants(staged_documents);
  std::erase_if(names, [&](const std::string& name) {
    // A call that has failed may have moved the array already.
    const bool is_moved =
        !disk_.exists(staging_path / name) && disk_.exists(store / name / ".zarray") &&
        read_file(disk_, store / name / ".zarray") == format_document(staged_documents.at(name + "/.zarray"));
    const auto is_staged = [&](const std::string& chunk_name) { return disk_.exists(staging_path / chunk_name); };
    return !is_moved && !std::ranges::all_of(list_constant_chunks(staged_documents, name), is_staged);
  });
  for (const std::string& name : names) {
    for (const char* file : {"/.zarray", "/.zattrs"}) documents_[name + file] = staged_documents.at(name + file);
    if (!disk_.exists(staging_path / name) && disk_.exists(store / name)) continue;
    disk_.create_directory(staging_path / name);
    for (const char* file : {"/.zarray", "/.zattrs"})
      write_durable_file(disk_, staging_path / (name + file), format_document(documents_.at(name + file)));
    disk_.sync_directory(staging_path / name);
    if (disk_.exists(store / name)) {
      disk_.rename(store / name, staging_path / new_store_name);
      disk_.remove(staging_path / new_store_name);
    }
    disk_.rename(staging_path / name, store / name);
  }
  if (names.empty()) return;
  disk_.sync_directory(store);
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
      disk_.rename(get_source(index), *directory_ / group->first);
  }
}

void HistoryStore::publish_metadata(const Path& staging_path) {
  replace_files(staging_path, {{metadata_name, format_documents(documents_)}});
  sync_metadata();
}

void HistoryStore::move_chunks(std::span<const StagedRecord> records, std::size_t first_index) {
  const Path& store = *directory_;
  const std::vector<RecordArray> arrays = list_own_record_arrays();
  std::map<std::string, std::string> shared_chunks;  // Those with several records.
  for (std::size_t index = first_index; index < first_index + records.size(); ++index) {
    for (const RecordArray& array : arrays) {
      for (const std::string& suffix : array.key_suffixes) {
        const Path source = records[index - first_index].staging_path / array.get_chunk_name(0, suffix);
        const std::string name = array.get_chunk_name(index, suffix);
        if (array.records_per_chunk != 1) {
          std::string& bytes = shared_chunks[name];
          if (bytes.empty() && disk_.exists(store / name)) bytes = read_file(disk_, store / name);
          bytes.resize(array.records_per_chunk * array.record_bytes);
          read_file(disk_, source).copy(&bytes[array.get_offset(index)], array.record_bytes);
        } else if (disk_.exists(source) || !disk_.exists(store / name)) {  // A call that has failed may have moved it.
          disk_.rename(source, store / name);
        }
      }
    }
  }
  replace_files(records.front().staging_path, shared_chunks);
  for (const RecordArray& array : arrays) disk_.sync_directory(store / array.name);
}

// The shape in a .zarray is never smaller than that in .zmetadata, so only the latter tells whether a call is complete.
void HistoryStore::publish_record_count(const Path& staging_path, std::size_t record_count) {
  const bool is_shrinking = record_count < get_record_count();
  const bool is_growing = record_count > get_record_count();
  const ArrayNames names = list_record_array_names(documents_);
  for (const std::string& name : names) documents_[name + "/.zarray"]["shape"][0] = record_count;
  if (is_shrinking) publish_metadata(staging_path);
  std::map<std::string, std::string> texts;
  for (const std::string& key : std::exchange(changed_attribute_keys_, {}))
    texts[key] = format_document(documents_.at(key));
  for (const std::string& name : names) {
    const std::string key = name + "/.zarray";
    const std::string text = format_document(documents_.at(key));
    if (is_growing || read_file(disk_, *directory_ / key) != text) texts[key] = text;
  }
  replace_files(staging_path, texts);
  for (const std::string& name : names) disk_.sync_directory(*directory_ / name);
  if (is_growing) publish_metadata(staging_path);
}

void HistoryStore::copy_omitted_tiles(const json& source_documents, std::size_t source_index, std::size_t index) {
  for (const std::string& name : list_own_arrays()) {
    if (replace_omitted_tiles(documents_, name, index, find_omitted_tiles(source_documents, name, source_index)))
      changed_attribute_keys_.insert(name + "/.zattrs");
  }
}

void HistoryStore::append_records(std::span<const StagedRecord> records, const json& staged_documents) {
  copy_omitted_tiles(staged_documents, 0, get_record_count());
  publish_records(records);
}

void HistoryStore::publish_records(std::span<const StagedRecord> records) {
  const std::size_t index = get_record_count();
  if (index == 0) disk_.sync_directory(path_.parent_path());
  move_chunks(records, index);
  publish_record_count(records.front().staging_path, index + records.size());
}

void HistoryStore::clear_chunk_end(const Path& staging_path, const RecordArray& array, const std::string& name,
                                   std::size_t first_index) {
  const json& description = documents_.at(array.name + "/.zarray");
  const bool is_compressed = !description.at("compressor").is_null();
  const std::string chunk = read_file(disk_, *directory_ / name);
  const std::optional<std::string> old_bytes = is_compressed ? decompress_chunk(chunk) : chunk;
  if (!old_bytes || array.record_bytes == 0 || description.at("order") != "C" || !description.at("filters").is_null())
    throw_conflict(
        fmt::format("its added array \"{}\" has values of replaced records in an unknown format", array.name));
  const std::string data_type = description.at("dtype");
  const std::size_t scalar_size = get_scalar_size(data_type);
  const json& fill_value = description.at("fill_value");
  const std::string scalar = (fill_value.is_null() ? std::nullopt : encode_scalar(data_type, fill_value))
                                 .value_or(std::string(scalar_size, 0));
  std::string bytes = old_bytes->substr(0, array.get_offset(first_index));
  while (bytes.size() < old_bytes->size()) bytes += scalar;
  if (bytes != old_bytes)
    replace_files(staging_path, {{name, is_compressed ? compress_chunk(bytes, scalar_size) : bytes}});
}

void HistoryStore::remove_records(const Path& staging_path, std::size_t first_index, bool should_clear_added_arrays) {
  const std::vector<RecordArray> arrays =
      should_clear_added_arrays ? list_record_arrays(documents_) : list_own_record_arrays();
  for (const RecordArray& array : arrays) {
    if (replace_omitted_tiles(documents_, array.name, first_index, std::nullopt))
      changed_attribute_keys_.insert(array.name + "/.zattrs");
  }
  publish_record_count(staging_path, first_index);
  for (const RecordArray& array : arrays) {
    for (const std::string& key : disk_.list_directory(*directory_ / array.name)) {
      if (key.find_first_not_of("0123456789.") != std::string::npos) continue;
      const std::size_t first_record = std::strtoull(key.c_str(), nullptr, 10) * array.records_per_chunk;
      const std::string name = array.name + '/' + key;
      if (first_record >= first_index) {
        disk_.rename(*directory_ / name, staging_path / new_file_name);
        disk_.remove(staging_path / new_file_name);  // It may have another link, which replace_files() would truncate.
      } else if (first_record + array.records_per_chunk > first_index) {
        clear_chunk_end(staging_path, array, name, first_index);
      }
    }
    disk_.sync_directory(*directory_ / array.name);
  }
}

void HistoryStore::stage_record(std::size_t index, const Path& staging_path) const {
  disk_.remove(staging_path);
  disk_.create_directory(staging_path);
  for (const RecordArray& array : list_own_record_arrays()) {
    disk_.create_directory(staging_path / array.name);
    for (const std::string& suffix : array.key_suffixes) {
      const Path target = staging_path / array.get_chunk_name(0, suffix);
      if (array.records_per_chunk == 1) {
        disk_.link_or_copy(*directory_ / array.get_chunk_name(index, suffix), target);
      } else {
        write_file(disk_, target, read_record_part(array, index, suffix).value_or(""));
      }
    }
  }
}

void HistoryStore::copy_records(const HistoryStore& source, std::size_t first_index, const Path& staging_path) {
  own_arrays_ = source.list_own_arrays();
  if (!exists()) {
    json documents = source.documents_;
    for (const std::string& name : list_record_array_names(documents)) {
      if (!own_arrays_.contains(name)) documents.erase(name + "/.zarray");
    }
    create_store(staging_path, documents);
  }
  for (std::size_t index = first_index; index < source.get_record_count();) {
    std::vector<StagedRecord> batch;
    for (; index < source.get_record_count() && batch.size() < copied_batch_size; ++index) {
      copy_omitted_tiles(source.documents_, index, get_record_count() + batch.size());
      batch.push_back({staging_path / fmt::format(".copy-{}", batch.size()), {}});
      source.stage_record(index, batch.back().staging_path);
    }
    publish_records(batch);
  }
}

bool HistoryStore::copy_later_records(const HistoryStore& source, const Path& staging_path) {
  if (!exists() || !source.exists()) return false;
  std::size_t first_index = 0;
  if (const std::size_t count = get_record_count(); count != 0) {
    own_arrays_ = source.list_own_arrays();
    const std::optional<std::size_t> index = source.find_record({read_time(count - 1), hash_record(count - 1)});
    if (!index) return false;
    first_index = *index + 1;
  }
  copy_records(source, first_index, staging_path);
  return true;
}

}  // namespace reprise::history
