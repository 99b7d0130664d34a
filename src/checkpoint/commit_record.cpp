#include "checkpoint/commit_record.hpp"

#include <fmt/format.h>

#include "checkpoint/format.hpp"
#include "reprise/error.hpp"

namespace reprise {
namespace {

std::string compute_record_checksum(const nlohmann::json& fields) {
  return storage::format_checksum(storage::compute_checksum(fields.dump()));
}

}  // namespace

bool is_newer(const CommitRecord& record, const CommitRecord& other) {
  return std::tie(record.epoch, record.id.position) > std::tie(other.epoch, other.id.position);
}

std::string encode_commit_record(const CommitRecord& record) {
  nlohmann::json fields = {{"format_version", storage::format_version},
                           {"epoch", record.epoch},
                           {"position", record.id.position},
                           {"task_count", record.id.task_count},
                           {"manifest_location", record.manifest_location}};
  const std::string checksum = compute_record_checksum(fields);
  fields["checksum"] = checksum;
  return fields.dump();
}

std::optional<CommitRecord> decode_commit_record(std::string_view text) {
  try {
    auto fields = decode_json(text);
    const std::string checksum = fields.at("checksum");
    fields.erase("checksum");
    if (checksum != compute_record_checksum(fields)) return std::nullopt;
    if (fields.at("format_version") != storage::format_version) {
      throw Error(fmt::format("the checkpoint has format_version {}, and this version of Reprise reads only {}",
                              fields.at("format_version").dump(), storage::format_version));
    }
    return CommitRecord{
        fields.at("epoch"), {fields.at("position"), fields.at("task_count")}, fields.at("manifest_location")};
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

}  // namespace reprise
