#include "checkpoint/commit_record.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <map>

#include "checkpoint/format.hpp"
#include "reprise/error.hpp"

namespace reprise {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(CheckpointId, position, task_count, kind, name, origin_epoch,
                                                is_after_load)

void to_json(nlohmann::json& json, const BranchFork& fork) {
  json = {fork.epoch, fork.parent_epoch, fork.parent_position};
}
void from_json(const nlohmann::json& json, BranchFork& fork) { fork = {json.at(0), json.at(1), json.at(2)}; }

namespace {

constexpr int record_version = 2;
constexpr std::size_t max_listed_name_count = 20;

std::string compute_record_checksum(const nlohmann::json& fields) {
  return storage::format_checksum(storage::compute_checksum(fields.dump()));
}

}  // namespace

bool is_newer(const CommitRecord& record, const CommitRecord& other) {
  return std::tie(record.epoch, record.id.position) > std::tie(other.epoch, other.id.position);
}

bool is_descendant(const CheckpointId& id, const CheckpointId& other, const std::vector<BranchFork>& forks) {
  std::uint64_t epoch = id.origin_epoch;
  std::uint64_t position = id.position;
  for (auto fork = forks.rbegin(); fork != forks.rend() && fork->epoch > other.origin_epoch; ++fork) {
    if (fork->epoch > epoch) continue;
    epoch = fork->parent_epoch;
    position = fork->parent_position;
  }
  return other.origin_epoch <= epoch && other.position <= position;
}

std::vector<CheckpointId> list_checkpoints(const CommitRecord& record) {
  std::vector<CheckpointId> ids{record.id};
  ids.insert(ids.end(), record.retained.begin(), record.retained.end());
  return ids;
}

std::string get_checkpoint_name(const CheckpointId& id) {
  if (!id.name.empty()) return id.name;
  return is_final(id.kind) ? "final" : fmt::format("task-{}", id.task_count);
}

std::vector<std::string> list_checkpoint_names(const CommitRecord& record) {
  std::vector<std::string> names;
  std::map<std::string, int> name_counts;
  bool has_final = false;
  for (CheckpointId id : list_checkpoints(record)) {
    if (is_final(id.kind) && std::exchange(has_final, true)) id.kind = CheckpointKind::automatic;
    std::string& name = names.emplace_back(get_checkpoint_name(id));
    if (const int count = ++name_counts[name]; count > 1) name += fmt::format("-{}", count);
  }
  return names;
}

std::uint32_t find_checkpoint(const CommitRecord& record, std::string_view name) {
  if (name.empty()) return 0;
  std::vector<std::string> names = list_checkpoint_names(record);
  if (const auto match = std::ranges::find(names, name); match != names.end()) return match - names.begin();
  names.resize(std::min(names.size(), max_listed_name_count));
  throw Error(fmt::format("the run has no checkpoint called \"{}\"; its newest are {}", name, fmt::join(names, ", ")));
}

CommitRecord select_checkpoint(CommitRecord record, CheckpointChoice choice) {
  record.retained = list_checkpoints(record);
  record.id = record.retained.at(choice.index);
  record.retained.erase(record.retained.begin() + choice.index);
  record.selected_index = choice.index;
  if (choice.is_before_call && is_final(record.id.kind)) {
    if (record.id.kind == CheckpointKind::after_finish) --record.id.position;
    record.id.kind = CheckpointKind::before_finish;
  } else if (choice.is_before_call) {
    record.id.kind = CheckpointKind::before_request;
    --record.id.position;
  }
  return record;
}

std::string encode_commit_record(const CommitRecord& record) {
  nlohmann::json fields = {{"format_version", record_version},
                           {"epoch", record.epoch},
                           {"position", record.id.position},
                           {"task_count", record.id.task_count},
                           {"kind", record.id.kind},
                           {"name", record.id.name},
                           {"origin_epoch", record.id.origin_epoch},
                           {"is_after_load", record.id.is_after_load},
                           {"retained", record.retained},
                           {"selected_index", record.selected_index},
                           {"manifest_location", record.manifest_location}};
  if (!record.forks.empty()) fields["forks"] = record.forks;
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
    const nlohmann::json& version = fields.at("format_version");
    if (version != 1 && version != record_version) {
      throw Error(fmt::format("the checkpoint has format_version {}, and this version of Reprise reads 1 to {}",
                              version.dump(), record_version));
    }
    if (version == 1) {
      return CommitRecord{fields.at("epoch"), CheckpointId{fields.at("position"), fields.at("task_count")},
                          fields.at("manifest_location")};
    }
    return CommitRecord{
        fields.at("epoch"),    fields.get<CheckpointId>(),  fields.at("manifest_location"),
        fields.at("retained"), fields.at("selected_index"), fields.value("forks", std::vector<BranchFork>())};
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

}  // namespace reprise
