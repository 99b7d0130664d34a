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

std::pair<Path, SharingDetector::FileSystemKey> SharingDetector::find_directory(const std::string& final_path,
                                                                                const Path& target) {
  Disk& disk = platform_.get_disk();
  Path directory = target.parent_path();
  while (!disk.exists(directory)) directory = directory.parent_path();
  return {directory, {disk.get_status(directory).device, Path(final_path).is_relative()}};
}

Sharing SharingDetector::probe_directory(const Path& directory, bool is_relative,
                                         const std::function<Sharing(const Path&)>& ask) {
  Disk& disk = platform_.get_disk();
  const Path probe = directories_.create_probe(directory);
  const Sharing sharing = ask(is_relative ? probe.lexically_relative(disk.resolve_path(".")) : probe);
  disk.remove_empty_directory(probe);
  return sharing;
}

bool SharingDetector::is_shared(const std::string& final_path, const Path& target) try {
  const auto [directory, key] = find_directory(final_path, target);
  const std::scoped_lock lock(*monitor_);
  if (const auto result = results_.find(key); result != results_.end()) return result->second;
  const Sharing sharing =
      probe_directory(directory, key.second, std::bind_front(&SharingDetector::ask_witnesses, this));
  options_.observer->report_sharing(sharing);
  return results_[key] = sharing == Sharing::verified;
} catch (const std::system_error&) {
  return false;
}

bool SharingDetector::is_refuted(const std::string& final_path, const Path& target,
                                 const std::vector<StoragePeer>& agents) try {
  const auto [directory, key] = find_directory(final_path, target);
  const auto [entry, is_first] = evidence_.try_emplace(key);
  Evidence& evidence = entry->second;
  std::set<std::string> machines{options_.members[options_.node_index].machine};
  std::vector<StoragePeer> peers;
  for (const StoragePeer& agent : agents) {
    if (evidence.incarnations.insert(agent.incarnation).second && machines.insert(agent.machine).second)
      peers.push_back(agent);
  }
  if (evidence.is_refuted || peers.empty()) return evidence.is_refuted;
  if (is_first) peers = select_successors(std::move(peers));
  for (const StoragePeer& peer : peers) evidence.incarnations.erase(peer.incarnation);
  const Sharing sharing = probe_directory(directory, key.second, [&](const Path& path) {
    StorageClientOptions options = options_;
    options.request_timeout = successor_timeout;
    const std::vector<storage::Reply> replies =
        storage::ReplicatedStore(platform_, options).call_servers(peers, storage::Operation::find_file, path.native());
    for (std::size_t index = 0; index < peers.size(); ++index) {
      if (replies[index].is_success && replies[index].data != "1") return Sharing::refuted;
      replies[index].is_success ? void(evidence.incarnations.insert(peers[index].incarnation))
                                : void(is_complete_ = false);
    }
    return Sharing::verified;
  });
  if (sharing != Sharing::refuted) return false;
  const std::scoped_lock lock(*monitor_);
  results_[key] = false;
  return evidence.is_refuted = true;
} catch (const std::system_error&) {  // This machine cannot write there, so the program no longer uses the directory.
  return false;
}

// First a spare, and then the last rank.
std::vector<StoragePeer> SharingDetector::select_successors(std::vector<StoragePeer> peers) const {
  std::map<NodeId, std::ptrdiff_t> orders;
  for (const StoragePeer& member : options_.members)
    orders.emplace(member.id, std::ssize(options_.members) - std::ssize(orders));
  std::ranges::sort(peers, {}, [&](const StoragePeer& peer) { return std::pair(orders[peer.id], peer.id); });
  peers.resize(std::min(peers.size(), max_successor_count));
  return peers;
}

// A machine that lacks the directory would lack the outputs if it got rank 0.
Sharing SharingDetector::ask_successors(std::vector<StoragePeer> peers, const Path& path) {
  if (peers.empty()) return Sharing::verified;
  peers = select_successors(std::move(peers));
  StorageClientOptions options = options_;
  if (options_.is_sharing_verified) options.request_timeout = successor_timeout;
  Sharing sharing = Sharing::verified;
  for (const storage::Reply& reply :
       storage::ReplicatedStore(platform_, options).call_servers(peers, storage::Operation::find_file, path.native())) {
    if (reply.is_success && reply.data != "1") return Sharing::refuted;
    if (!reply.is_success && !options_.is_sharing_verified) sharing = Sharing::unknown;
  }
  return sharing;
}

Sharing SharingDetector::ask_witnesses(const Path& path) {
  storage::ReplicatedStore store(platform_, options_);
  const StoragePeer& self = options_.members[options_.node_index];
  const std::vector<StoragePeer> peers = store.list_agents();
  std::set<std::string> present_machines;
  for (const StoragePeer& peer : peers) present_machines.insert(peer.machine);
  // An absent machine may return and get rank 0.
  if (present_machines.size() < self.machine_count && !options_.is_sharing_verified) return Sharing::unknown;
  const auto ask_server = [&](const StoragePeer& server) {
    const storage::Reply reply = store.call_servers({&server, 1}, storage::Operation::find_file, path.native()).front();
    if (!reply.is_success) return Sharing::unknown;
    return reply.data == "1" ? Sharing::verified : Sharing::refuted;
  };
  std::set<std::string> machines{self.machine};
  for (auto peer = peers.begin(); peer != peers.end() && machines.size() <= witness_count; ++peer) {
    if (machines.contains(peer->machine)) continue;
    const Sharing sharing = ask_server(*peer);
    if (sharing == Sharing::refuted) return sharing;
    if (sharing == Sharing::verified) machines.insert(peer->machine);
  }
  const auto colocated_count = static_cast<std::size_t>(std::ranges::count(peers, self.machine, &StoragePeer::machine));
  if (machines.size() == 1 && colocated_count < std::max<std::size_t>(peers.size(), options_.agent_count))
    return Sharing::unknown;
  std::vector<StoragePeer> successors = peers;
  std::erase_if(successors, [&](const StoragePeer& peer) {
    return peer.machine == options_.members.front().machine || !machines.insert(peer.machine).second;
  });
  const Sharing sharing = ask_successors(std::move(successors), path);
  // Node 0 comes last, so that it gets no request from every node unless the file system is shared.
  return sharing != Sharing::verified || options_.node_index == 0 ? sharing : ask_server(options_.members.front());
}

}  // namespace reprise::output
