// The consolidated metadata of a history, or of a staged record: a JSON object with each document by its path.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "platform/disk.hpp"

namespace reprise::history {

inline constexpr const char* time_name = "time";
inline constexpr const char* metadata_name = ".zmetadata";
/// Every store has this file, so its links show where the program has moved one.
inline constexpr const char* group_name = ".zgroup";
/// The attribute of an array that lists the tiles which its grid has omitted, in a history those of the first record.
inline constexpr const char* omitted_tiles_attribute = "reprise_omitted_tiles";
/// Of a history whose records differ in those: JSON, with pairs of a first index and that attribute.
inline constexpr const char* later_omitted_tiles_attribute = "reprise_later_omitted_tiles";
/// The same as the first for a constant.
inline constexpr const char* constant_omitted_tiles_attribute = "reprise_constant_omitted_tiles";

using ArrayNames = std::set<std::string>;

/// An array with the leading dimension "time".
struct RecordArray {
  std::string name;
  std::size_t records_per_chunk = 1;
  std::size_t record_bytes = 0;  ///< Within one chunk, before compression.
  std::vector<std::string> key_suffixes;

  [[nodiscard]] std::string get_chunk_name(std::size_t record, const std::string& suffix) const;
  [[nodiscard]] std::size_t get_offset(std::size_t record) const { return record % records_per_chunk * record_bytes; }
};

/// The layout of the JSON files that Reprise writes.
std::string format_document(const nlohmann::json& document);
/// Returns the text of .zmetadata.
std::string format_documents(const nlohmann::json& documents);
/// Returns null if the .zmetadata of `store` is malformed.
nlohmann::json read_documents(Disk& disk, const Path& store);

std::vector<RecordArray> list_record_arrays(const nlohmann::json& documents);
ArrayNames list_record_array_names(const nlohmann::json& documents);
std::vector<std::string> list_constant_names(const nlohmann::json& documents);
bool has_constant_omitted_tiles(const nlohmann::json& documents, const std::string& name);
/// Returns the paths of the chunks of the constant array `name` within the store.
std::vector<std::string> list_constant_chunks(const nlohmann::json& documents, const std::string& name);

/// Returns the omitted_tiles_attribute that holds for the record at `index`, or an empty text. `first_tiles` is
/// that attribute of the array, and `later_tiles` its later_omitted_tiles_attribute. Throws Error if that is
/// malformed.
std::string select_omitted_tiles(const std::string& first_tiles, std::string_view later_tiles, std::size_t index);
/// The same for the array `name` of `documents`.
std::string find_omitted_tiles(const nlohmann::json& documents, const std::string& name, std::size_t index);
/// Drops the omitted tiles of the records from `index` on, which get `tiles` instead if that is set. Returns whether
/// the attributes of the array `name` have changed.
bool replace_omitted_tiles(nlohmann::json& documents, const std::string& name, std::size_t index,
                           const std::optional<std::string>& tiles);

/// Returns why the values of the record array `name` of `staged_documents` would have another meaning in the store
/// with `documents`, or nothing.
std::optional<std::string> find_array_difference(const nlohmann::json& documents,
                                                 const nlohmann::json& staged_documents, const std::string& name);
/// The same for the attributes of any array.
std::optional<std::string> find_attribute_difference(const nlohmann::json& documents,
                                                     const nlohmann::json& staged_documents, const std::string& name);

}  // namespace reprise::history
