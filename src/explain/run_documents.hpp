#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "diagnostics/documents.hpp"

namespace reprise::explain {

/// What the nodes of a run have saved, by node index. A node may be missing.
struct RunDocuments {
  std::map<std::uint32_t, StreamDocument> streams;
  std::map<std::uint32_t, ProfileDocument> profiles;  ///< Their events share one clock, which starts at 0.

  /// Of the node with the lowest index. There must be one.
  [[nodiscard]] const StreamDocument& get_first_stream() const { return streams.begin()->second; }
};

/// `get_directory(name)` holds the documents called `name`, each in a file that is named by its node's index. Throws
/// std::exception, naming the file, if one is malformed.
RunDocuments load_documents(const std::function<std::filesystem::path(const std::string& name)>& get_directory);

/// Shifts each node's events so that no message arrives before it is sent, and the first event starts at time 0.
void align_clocks(std::map<std::uint32_t, ProfileDocument>& profiles);

/// Source node, destination node, stream position and tag.
using MessageName = std::tuple<std::uint32_t, std::uint32_t, std::uint64_t, std::uint64_t>;
/// `event` is the departure or the arrival of a message on `node`.
MessageName get_message_name(std::uint32_t node, const ProfileEvent& event);

struct MessageEvents {
  const ProfileEvent* departure = nullptr;
  const ProfileEvent* arrival = nullptr;
};
/// The messages of which `profiles` holds both ends.
std::map<MessageName, MessageEvents> match_messages(const std::map<std::uint32_t, ProfileDocument>& profiles);

}  // namespace reprise::explain
