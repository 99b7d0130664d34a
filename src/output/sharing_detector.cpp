#include "output/sharing_detector.hpp"

#include <algorithm>
#include <mutex>
#include <set>
#include <system_error>

#include "checkpoint/replicated_store.hpp"

namespace reprise::output {
namespace {

constexpr std::size_t witness_count = 2;
constexpr std::size_t max_successor_count = 16;
/// A failed spare stays in the list of agents for a while, and a task waits for the answer.
constexpr Duration successor_timeout = std::chrono::seconds(1);

}  // namespace

bool SharingDetector::is_shared(const std::string& final_path, const Path& target) {
  if (options_.may_have_unseen_nodes) return false;
  Disk& disk = platform_.get_disk();
  try {
    Path directory = target.parent_path();
    while (!disk.exists(directory)) directory = directory.parent_path();
    const bool is_relative = Path(final_path).is_relative();
    const std::pair key(disk.get_status(directory).device, is_relative);
    const std::scoped_lock lock(*monitor_);
    if (const auto result = results_.find(key); result != results_.end()) return result->second;
    const Path probe = directories_.create_probe(directory);
    results_[key] = is_visible_to_witnesses(is_relative ? probe.lexically_relative(disk.resolve_path(".")) : probe);
    disk.remove_empty_directory(probe);
    return results_[key];
  } catch (const std::system_error&) {
    return false;
  }
}

// A machine that lacks the directory would lack the outputs if it got rank 0, which a spare does first.
bool SharingDetector::is_missing_on_successor(std::vector<StoragePeer> peers, const Path& path) {
  if (peers.empty()) return false;
  std::set<NodeId> member_ids;
  for (const StoragePeer& member : options_.members) member_ids.insert(member.id);
  std::ranges::sort(peers, {},
                    [&](const StoragePeer& peer) { return std::pair(member_ids.contains(peer.id), peer.id); });
  peers.resize(std::min(peers.size(), max_successor_count));
  StorageClientOptions options = options_;
  options.request_timeout = successor_timeout;
  return std::ranges::any_of(
      storage::ReplicatedStore(platform_, options).call_servers(peers, storage::Operation::find_file, path.native()),
      [](const storage::Reply& reply) { return reply.is_success && reply.data != "1"; });
}

bool SharingDetector::is_visible_to_witnesses(const Path& path) {
  storage::ReplicatedStore store(platform_, options_);
  const StoragePeer& self = options_.members[options_.node_index];
  const std::vector<StoragePeer> peers = store.list_agents();
  const auto find_file = [&](const StoragePeer& server) {
    return store.call_servers({&server, 1}, storage::Operation::find_file, path.native()).front();
  };
  std::set<std::string> machines{self.machine};
  for (auto peer = peers.begin(); peer != peers.end() && machines.size() <= witness_count; ++peer) {
    if (machines.contains(peer->machine)) continue;
    const storage::Reply reply = find_file(*peer);
    if (reply.is_success && reply.data != "1") return false;
    if (reply.is_success) machines.insert(peer->machine);
  }
  const auto colocated_count = static_cast<std::size_t>(std::ranges::count(peers, self.machine, &StoragePeer::machine));
  if (machines.size() == 1 && colocated_count < std::max<std::size_t>(peers.size(), options_.agent_count)) return false;
  std::vector<StoragePeer> successors = peers;
  std::erase_if(successors, [&](const StoragePeer& peer) {
    return peer.machine == options_.members.front().machine || !machines.insert(peer.machine).second;
  });
  if (is_missing_on_successor(std::move(successors), path)) return false;
  // Node 0 comes last, so that it gets no request from every node unless the file system is shared.
  return options_.node_index == 0 || find_file(options_.members.front()).data == "1";
}

}  // namespace reprise::output
