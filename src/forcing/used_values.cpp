#include "forcing/used_values.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <set>

#include "files/server_link.hpp"
#include "forcing/source_file.hpp"
#include "zarr/chunk_reader.hpp"
#include "zarr/store_files.hpp"

namespace reprise::forcing {
namespace {

/// The name of a part with values. Its chunk is counted within the record, so appended records do not change it.
struct ValuesName {
  std::string variable;
  std::size_t record = 0;
  std::size_t record_chunk = 0;

  [[nodiscard]] std::string format_name() const { return fmt::format("{} {} {}", record, record_chunk, variable); }
  [[nodiscard]] std::size_t get_chunk(const SourceFile& file) const {
    return record / file.array.chunk_shape[0] * file.count_record_chunks() + record_chunk;
  }
};

/// Returns nothing for the name of another kind of part.
std::optional<ValuesName> parse_values_name(const std::string& text) {
  const std::vector<absl::string_view> words = absl::StrSplit(text, absl::MaxSplits(' ', 2));
  ValuesName name;
  if (words.size() != 3 || !absl::SimpleAtoi(words[0], &name.record) || !absl::SimpleAtoi(words[1], &name.record_chunk))
    return std::nullopt;
  name.variable = std::string(words[2]);
  return name;
}

std::uint64_t hash_text(std::string_view text, std::uint64_t seed = 0) {
  return XXH3_64bits_withSeed(text.data(), text.size(), seed);
}

/// Covers what gives the stored numbers of a record their meaning.
std::uint64_t hash_meaning(const SourceFile& file, std::size_t record) {
  const TimeAxis& axis = file.time_axis;
  const cf::Packing& packing = file.packing;
  std::uint64_t hash =
      hash_text(fmt::format("{} {} {} {} {} {} {} {} {}", axis.times.at(record), axis.units, axis.calendar,
                            file.array.encoding.decoded_type, packing.scale_factor, packing.add_offset,
                            packing.valid_range.minimum, packing.valid_range.maximum, file.layout_hash));
  for (const std::string& missing_value : file.array.encoding.missing_values) hash = hash_text(missing_value, hash);
  return hash;
}

std::uint64_t hash_values(const SourceFile& file, std::size_t record, std::string_view bytes) {
  return hash_text(bytes, hash_meaning(file, record));
}

/// The stamp of a chunk does not cover the metadata of its store.
std::uint64_t compute_part_stamp(const SourceFile& file, std::size_t record, std::uint64_t file_stamp) {
  return file.array.format == zarr::Format::netcdf ? file_stamp : file_stamp + hash_meaning(file, record);
}

/// Compares parts with the real files. It keeps the last chunk, and the metadata of the last stores.
class PartVerifier {
 public:
  /// Returns false if the values must be read for that.
  bool has_same_stamp(const files::InputPart& part, const ValuesName& name) {
    const auto [status, is_new] = statuses_.try_emplace(part.path);
    auto& [is_directory, file_stamp] = status->second;
    if (std::error_code ignored; is_new)
      status->second = {std::filesystem::is_directory(part.path, ignored), read_path_stamp(part.path)};
    // A file that no longer exists cannot affect the result.
    if (!is_directory) return file_stamp == part.stamp || file_stamp == 0;
    const SourceFile* file = find_file(part.path, name);
    if (file == nullptr) return false;
    const std::uint64_t stamp =
        read_path_stamp(fmt::format("{}/{}", part.path, file->array.get_chunk_name(name.get_chunk(*file))));
    return stamp == 0 || compute_part_stamp(*file, name.record, stamp) == part.stamp;
  }

  void verify_part(files::InputPart part, const ValuesName& name) {
    part.hash = 0;
    try {
      if (const SourceFile* file = find_file(part.path, name)) {
        const std::tuple key(part.path, name.variable, name.get_chunk(*file));
        if (key != chunk_key_) {
          chunk_bytes_ = zarr::read_chunk(file->array, name.get_chunk(*file), [&](const std::string& chunk_name) {
            Descriptor descriptor = zarr::open_chunk_file(file->path, chunk_name);
            chunk_stamp_ = read_file_stamp(descriptor.get());
            return descriptor;
          });
          chunk_bytes_ = file->extract_records(std::move(chunk_bytes_), 0, file->array.chunk_shape[0]);
          chunk_key_ = key;
        }
        const std::size_t size = chunk_bytes_.size() / file->array.chunk_shape[0];
        part.hash =
            hash_values(*file, name.record,
                        std::string_view(chunk_bytes_).substr(name.record % file->array.chunk_shape[0] * size, size));
        part.stamp = compute_part_stamp(*file, name.record, chunk_stamp_);
      }
    } catch (const std::runtime_error&) {  // It was readable when the run used it.
    }
    files::verify_input_part(part);
  }

 private:
  /// Returns null if `path` no longer has those values.
  const SourceFile* find_file(const std::string& path, const ValuesName& name) {
    constexpr std::size_t max_file_count = 4096;
    if (files_.size() > max_file_count) files_.clear();
    const auto [entry, is_new] = files_.try_emplace({path, name.variable});
    std::optional<SourceFile>& file = entry->second;
    try {
      if (is_new) file = read_source_file(path, name.variable);
      if (file) file->layout = {};         // Only its hash matters.
    } catch (const std::runtime_error&) {  // It was readable when the run used it.
    }
    return file && name.record < file->time_axis.times.size() && name.record_chunk < file->count_record_chunks()
               ? &*file
               : nullptr;
  }

  std::map<std::string, std::pair<bool, std::uint64_t>>
      statuses_;  ///< Whether each path is a directory, and its stamp.
  std::map<std::pair<std::string, std::string>, std::optional<SourceFile>> files_;
  std::tuple<std::string, std::string, std::size_t> chunk_key_;
  std::string chunk_bytes_;
  std::uint64_t chunk_stamp_ = 0;
};

}  // namespace

void record_used_layout(const std::string& pattern, const std::string& variable, const RecordLayout& layout) {
  files::record_input_part({pattern, "layout " + variable, layout.compute_hash()}, files::PartScope::pattern);
}

void record_next_time(const std::string& pattern, const std::string& series, double time, double next_time) {
  files::record_input_part({pattern, fmt::format("{} {}", time, series), std::bit_cast<std::uint64_t>(next_time)},
                           files::PartScope::listing);
}

// With other chunks, the values would have other names, and nothing to be compared with.
bool record_used_file(const SourceFile& file) {
  const std::uint64_t hash = hash_text(fmt::format("{}", std::span(file.array.chunk_shape).subspan(1)));
  return files::record_input_part({file.path, "chunks " + file.array.name, hash}, files::PartScope::file);
}

std::size_t find_first_record_of_files(const SourceFile& file, std::size_t record) {
  const zarr::Array& array = file.array;
  if (array.format == zarr::Format::netcdf) return 0;
  return record - record % (array.chunk_shape[0] * (array.sharding ? array.sharding->chunk_counts[0] : 1));
}

void record_used_copy(const SourceFile& file, std::size_t first_record) {
  ValuesName name{file.array.name, first_record};
  std::set<std::string> members;
  for (; name.record_chunk < file.count_record_chunks(); ++name.record_chunk)
    members.insert(file.array.get_chunk_name(name.get_chunk(file)));
  files::record_input_part({file.path, name.format_name(), hash_meaning(file, first_record)}, files::PartScope::copy,
                           fmt::format("{}\n", fmt::join(members, "\n")));
}

void record_used_values(const SourceFile& file, std::size_t record, std::size_t chunk, std::string_view bytes,
                        std::uint64_t stamp) {
  if (!files::has_server()) return;
  const ValuesName name{file.array.name, record, chunk % file.count_record_chunks()};
  files::record_input_part(
      {file.path, name.format_name(), hash_values(file, record, bytes), compute_part_stamp(file, record, stamp)},
      files::PartScope::values, file.array.get_chunk_name(chunk));
}

void verify_used_values() {
  PartVerifier verifier;
  std::vector<std::pair<files::InputPart, ValuesName>> changed_parts;
  files::visit_unverified_parts([&](files::InputPart part) {
    if (const auto name = parse_values_name(part.name); name && !verifier.has_same_stamp(part, *name))
      changed_parts.emplace_back(std::move(part), *name);
  });
  // In this order, each chunk is read once.
  std::ranges::sort(changed_parts, {}, [](const auto& entry) {
    return std::tie(entry.first.path, entry.second.variable, entry.second.record_chunk, entry.second.record);
  });
  for (const auto& [part, name] : changed_parts) verifier.verify_part(part, name);
}

}  // namespace reprise::forcing
