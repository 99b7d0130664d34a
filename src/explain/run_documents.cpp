#include "explain/run_documents.hpp"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <fstream>
#include <limits>
#include <sstream>

namespace reprise::explain {
namespace {

template <class Document>
std::map<std::uint32_t, Document> read_documents(const std::filesystem::path& directory,
                                                 Document (*decode)(std::string_view)) {
  std::map<std::uint32_t, Document> documents;
  if (!exists(directory)) return documents;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    std::uint32_t node = 0;
    if (!absl::SimpleAtoi(entry.path().filename().string(), &node)) continue;
    try {
      std::ifstream file(entry.path(), std::ios::binary);
      if (!file) throw std::system_error(errno, std::generic_category());
      std::ostringstream bytes;
      bytes << file.rdbuf();
      documents.emplace(node, decode(bytes.view()));
    } catch (const std::exception& error) {
      throw std::runtime_error(fmt::format("cannot read {}: {}", entry.path().string(), error.what()));
    }
  }
  return documents;
}

/// What to add to each node's times. Nodes of one machine share a clock, and get equal offsets. Otherwise the offset
/// makes the fastest message in each direction take equally long.
std::map<std::uint32_t, std::int64_t> estimate_offsets(const std::map<std::uint32_t, ProfileDocument>& profiles) {
  std::map<std::uint32_t, std::map<std::uint32_t, std::int64_t>> min_delays;  // By source and destination.
  for (const auto& [name, message] : match_messages(profiles)) {
    const std::int64_t delay = message.arrival->start_time - message.departure->start_time;
    std::int64_t& min_delay = min_delays[std::get<0>(name)].try_emplace(std::get<1>(name), delay).first->second;
    min_delay = std::min(min_delay, delay);
  }
  std::map<std::uint32_t, std::int64_t> offsets;
  for (const auto& [root, profile] : profiles) {
    if (!offsets.try_emplace(root, 0).second) continue;
    for (std::deque queue{root}; !queue.empty(); queue.pop_front()) {
      const std::uint32_t node = queue.front();
      for (const auto& [peer, delay] : min_delays[node]) {
        const auto reverse = min_delays[peer].find(node);
        if (reverse == min_delays[peer].end() || offsets.contains(peer)) continue;
        offsets[peer] = offsets[node] + (delay < 0 || reverse->second < 0 ? (reverse->second - delay) / 2 : 0);
        queue.push_back(peer);
      }
    }
  }
  return offsets;
}

void shift_events(ProfileDocument& profile, std::int64_t offset) {
  for (ProfileEvent& event : profile.events) {
    for (std::int64_t* time : {&event.start_time, &event.end_time, &event.issue_time, &event.gate_time})
      *time += offset;
  }
}

}  // namespace

MessageName get_message_name(std::uint32_t node, const ProfileEvent& event) {
  const bool is_departure = event.kind == EventKind::message_sent;
  return {is_departure ? node : event.peer, is_departure ? event.peer : node, event.position, event.tag};
}

std::map<MessageName, MessageEvents> match_messages(const std::map<std::uint32_t, ProfileDocument>& profiles) {
  std::map<MessageName, MessageEvents> messages;
  for (const auto& [node, profile] : profiles) {
    for (const ProfileEvent& event : profile.events) {
      if (event.kind == EventKind::message_sent) messages[get_message_name(node, event)].departure = &event;
      if (event.kind == EventKind::message_arrived) messages[get_message_name(node, event)].arrival = &event;
    }
  }
  std::erase_if(messages, [](const auto& entry) { return !entry.second.departure || !entry.second.arrival; });
  return messages;
}

void align_clocks(std::map<std::uint32_t, ProfileDocument>& profiles) {
  std::int64_t origin = std::numeric_limits<std::int64_t>::max();
  const auto offsets = estimate_offsets(profiles);
  for (const auto& [node, profile] : profiles) {
    for (const ProfileEvent& event : profile.events) origin = std::min(origin, event.start_time + offsets.at(node));
  }
  for (auto& [node, profile] : profiles) {
    if (!profile.events.empty()) shift_events(profile, offsets.at(node) - origin);
  }
}

RunDocuments load_documents(const std::function<std::filesystem::path(const std::string& name)>& get_directory) {
  RunDocuments documents{read_documents(get_directory(stream_document_name), decode_stream_document), {}};
  if (documents.streams.empty()) return documents;
  // An earlier start of the program may have had more nodes, or have been profiled.
  const StreamDocument& first = documents.get_first_stream();
  if (first.is_profiling)
    documents.profiles = read_documents(get_directory(profile_document_name), decode_profile_document);
  const auto is_stale = [&first](const auto& entry) { return entry.first >= first.node_count; };
  std::erase_if(documents.profiles, is_stale);
  documents.streams.erase(
      documents.streams.upper_bound(std::max(first.node_count - 1, documents.streams.begin()->first)),
      documents.streams.end());
  align_clocks(documents.profiles);
  return documents;
}

}  // namespace reprise::explain
