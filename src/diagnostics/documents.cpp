#include "diagnostics/documents.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <span>
#include <stdexcept>

#include "encoding/document.hpp"

namespace reprise {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SiteRecord, name, file, line, tasks_replayed, tasks_analyzed,
                                                wait_count, wait_time, max_wait_time, serializing_field,
                                                timed_task_count, task_time, wait_idle_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MismatchRecord, site, expected_site, kind, difference, first_position, count,
                                   costly_count, tasks_analyzed, positions, costly_positions)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FragmentGroup, period, fragment_count, task_count, occurrence_count,
                                   covered_task_count, sites)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StreamSample, position, time, tasks_analyzed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StreamDocument, node_index, node_count, worker_count, is_sequential, is_tracing,
                                   is_profiling, state, elapsed_time, operation_time, sites, mismatches,
                                   stored_fragment_count, evicted_fragment_count, fragment_groups, samples)

namespace {

constexpr int format_version = 1;

std::string encode_versioned_document(nlohmann::json document) {
  document["version"] = format_version;
  return encode_message_pack(document);
}

nlohmann::json decode_versioned_document(std::string_view bytes) {
  nlohmann::json document = decode_message_pack(bytes);
  if (const int version = document.at("version"); version != format_version) {
    throw std::invalid_argument(fmt::format("its format version is {}, expected {}", version, format_version));
  }
  return document;
}

void require(bool condition, std::string_view name) {
  if (!condition) throw std::invalid_argument(fmt::format("its {} is out of range", name));
}

}  // namespace

std::string encode_document(const StreamDocument& document) { return encode_versioned_document(document); }

std::string encode_document(const ProfileDocument& document) {
  const std::span bytes = std::as_bytes(std::span(document.events));
  return encode_versioned_document(
      {{"sites", document.sites}, {"events", std::string(reinterpret_cast<const char*>(bytes.data()), bytes.size())}});
}

StreamDocument decode_stream_document(std::string_view bytes) {
  auto document = decode_versioned_document(bytes).get<StreamDocument>();
  require(document.node_index < document.node_count, "node index");
  require(document.state <= RunState::stopped, "state");
  for (const MismatchRecord& mismatch : document.mismatches) {
    require(std::max(mismatch.site, mismatch.expected_site) < document.sites.size(), "site of a mismatch");
  }
  for (const FragmentGroup& group : document.fragment_groups) {
    require(group.fragment_count != 0, "fragment count");
    for (const SiteId site : group.sites) require(site < document.sites.size(), "site of a fragment");
  }
  return document;
}

ProfileDocument decode_profile_document(std::string_view bytes) {
  const nlohmann::json json = decode_versioned_document(bytes);
  const auto& event_bytes = json.at("events").get_ref<const std::string&>();
  require(event_bytes.size() % sizeof(ProfileEvent) == 0, "size");
  ProfileDocument document{json.at("sites"), std::vector<ProfileEvent>(event_bytes.size() / sizeof(ProfileEvent))};
  std::ranges::copy(event_bytes, reinterpret_cast<char*>(document.events.data()));
  for (const ProfileEvent& event : document.events) {
    require(event.site < document.sites.size() && event.kind <= EventKind::ghost_fill, "site or kind of an event");
    constexpr std::int64_t max_time = std::int64_t{1} << 59;  // 18 years of a monotonic clock.
    for (const std::int64_t time : {event.start_time, event.end_time, event.issue_time, event.gate_time})
      require(time >= 0 && time <= max_time, "time of an event");
  }
  return document;
}

}  // namespace reprise
