#include "checkpoint/simulated_run.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "checkpoint/format.hpp"
#include "checkpoint/release_marker.hpp"
#include "reprise/error.hpp"

namespace reprise::testing {
namespace {

using namespace std::chrono_literals;

constexpr Duration run_timeout = 10min;
constexpr std::size_t pack_header_bytes = 64;

StoragePeer get_peer(NodeId id) {
  const std::string host = fmt::format("node{}", id);
  return {id, host, {host, 7000}};
}

Credentials get_credentials() { return {"secret", "run", "", 0, any_node}; }

/// Whether the checksum in the name of a pack file matches its content.
bool is_intact_pack(const Path& path, const std::optional<std::string>& content) {
  if (!content || content->size() < pack_header_bytes) return false;
  const auto checksum = storage::compute_checksum(std::string_view(*content).substr(pack_header_bytes));
  return path.string().ends_with(storage::format_checksum(checksum) + ".pack");
}

}  // namespace

class SimulatedRun::Observer final : public StorageObserver {
 public:
  explicit Observer(SimulatedRun& run) : run_(run) {}
  void commit_checkpoint(const CommitRecord& record) override { run_.commit_checkpoint(record); }
  void report_storage_status(const std::string& message) override { run_.status_messages.push_back(message); }
  void report_unreachable_spare(NodeId id, const std::string& /*cause*/) override {
    const Node& node = run_.nodes_[id];
    if (!node.is_cut && !node.is_paused && node.server != nullptr)
      return run_.simulation.report_failure(fmt::format("the healthy spare {} counts as lost", id));
    run_.lost_spares.insert(id);
  }
  void report_storage_progress(const std::string& activity, const std::string& text) override {
    run_.progress_messages[activity].push_back(text);
  }

 private:
  SimulatedRun& run_;
};

SimulatedRun::SimulatedRun(RunOptions options)
    : simulation(options.seed), options_(std::move(options)), file_server_(simulation.add_machine("file-server")) {
  get_shared_disk().restore_snapshot({{"/shared", std::nullopt}});
  for (NodeId id = 0; id < options_.node_count; ++id) {
    nodes_.emplace_back().machine = &simulation.add_machine(get_peer(id).machine);
  }
}

Path SimulatedRun::get_store_directory() const {
  return options_.is_directory_shared ? "/shared/store" : store_directory;
}

InstrumentedPlatform SimulatedRun::instrument_platform(Platform& platform, NodeId id) {
  return {platform, get_shared_disk(), nodes_[id].counters, [this, id] { disk_hook(id); }};
}

void SimulatedRun::wait_until(const std::function<bool()>& is_ready) {
  simulation.get_scheduler().wait(waiters_, no_timeout, is_ready);
}

std::vector<StoragePeer> SimulatedRun::list_peers(const std::vector<NodeId>& ids) const {
  std::vector<StoragePeer> peers;
  for (const NodeId id : ids) {
    StoragePeer& peer = peers.emplace_back(get_peer(id));
    peer.machine_index = std::ranges::find(host_list, id) - host_list.begin();
    peer.machine_count = std::max<std::size_t>(1, host_list.size());
  }
  return peers;
}

void SimulatedRun::start_agent(NodeId id) {
  nodes_[id].machine->start_process([this, id](Platform& process) {
    auto platform = instrument_platform(process, id);
    const auto server = create_storage_server(
        platform, platform.get_network().listen(get_peer(id).address),
        {id, get_credentials(), get_store_directory(), options_.is_directory_shared, options_.extra_directories});
    nodes_[id].server = server.get();
    process.get_clock().sleep_for(no_timeout);
  });
}

void SimulatedRun::start_epoch(const std::vector<NodeId>& members, const std::vector<NodeId>& spares) {
  ++epoch_;
  members_ = members;
  resumed_count_ = finished_count_ = target_step_ = 0;
  should_finish_ = is_interrupted = false;
  for (Node& node : nodes_) {
    if (node.program != nullptr && !node.is_paused) node.program->kill();
    node.client = nullptr;
  }
  std::vector<NodeId> agents = members;
  agents.insert(agents.end(), spares.begin(), spares.end());
  for (const NodeId id : agents) {
    if (nodes_[id].server == nullptr) start_agent(id);
  }
  agent_count_ = agents.size();
  peers_ = list_peers(agents);
  voters_ = {members};
  if (options_.agent_count != 0) {
    voters_.ids.resize(options_.agent_count);
    std::iota(voters_.ids.begin(), voters_.ids.end(), 0);
  }
  std::ranges::sort(voters_.ids);
  for (const NodeId id : agents) {
    ASSERT_TRUE(simulation.run_until([&] { return nodes_[id].server != nullptr; }, run_timeout));
    nodes_[id].server->set_membership(epoch_, peers_, {{voters_}});
  }

  StorageClientOptions options;
  options.credentials = get_credentials();
  options.epoch = epoch_;
  options.members = list_peers(members);
  options.agent_count = options_.agent_count;
  options.is_sharing_verified = options_.is_sharing_verified;
  options.kept_checkpoint_count = options_.kept_checkpoint_count;
  options.has_final_checkpoint = options_.has_final_checkpoint;
  options.transfer_timeout = options.unreachable_timeout = options_.transfer_timeout;
  options.is_directory_shared = options_.is_directory_shared;
  options.staging_directory = "/staging";
  options.fallback_staging_parent = options_.fallback_staging_parent;
  if (record) options.resume_record = decode_commit_record(encode_commit_record(*record));
  options.observer = std::make_shared<Observer>(*this);
  options.slow_disks = slow_disks;
  options.wake_runtime = [this] { simulation.get_scheduler().notify(waiters_); };
  for (const NodeId id : members) {
    nodes_[id].program = &nodes_[id].machine->start_process([this, id, options](Platform& process) {
      auto platform = instrument_platform(process, id);
      run_program(platform, id, options);
    });
    ++options.node_index;
  }
}

void SimulatedRun::start_epoch_on_first_nodes(std::uint32_t node_count) {
  std::vector<NodeId> members(node_count);
  std::iota(members.begin(), members.end(), 0);
  start_epoch(members);
}

void SimulatedRun::run_program(Platform& platform, NodeId id, StorageClientOptions options) {
  const auto outputs = create_cluster_output_service(platform, options, options_.output_location, options.epoch);
  const auto client = create_storage_client(platform, options);
  nodes_[id].client = client.get();
  ModelProgram program(platform.get_disk(), *client, *outputs, options_.workload, options.node_index,
                       static_cast<std::uint32_t>(options.members.size()));
  try {
    std::uint64_t step = resumed_step = program.resume_program();
    ++resumed_count_;
    while (true) {
      wait_until([&] {
        const bool is_acknowledged = client->get_acknowledged_position() == step * positions_per_step;
        return options.epoch == epoch_ && (should_finish_ || (is_acknowledged && step < target_step_));
      });
      if (should_finish_) break;
      program.run_step(++step);
    }
    outputs->finish_outputs();
    if (options.epoch == epoch_) ++finished_count_;
  } catch (const Error& error) {
    errors.emplace_back(error.what());
    is_interrupted = true;
  }
  if (options.epoch == epoch_) nodes_[id].client = nullptr;
}

void SimulatedRun::commit_checkpoint(const CommitRecord& new_record) {
  if (new_record.epoch != epoch_) return;
  EXPECT_TRUE(!record || (is_newer(new_record, *record) && new_record.id.position >= record->id.position));
  record = new_record;
  check_durability();
  // Monitors may block, so the acknowledgement must not run on a thread that a test can kill half-way.
  file_server_.start_process([this, new_record](Platform&) {
    for (const Node& node : nodes_) {
      if (node.client != nullptr && new_record.epoch == epoch_) {
        node.client->acknowledge_checkpoint(new_record.id.position);
      }
      if (node.server != nullptr && !node.is_paused) node.server->collect_garbage(new_record);
    }
  });
}

std::set<std::string> SimulatedRun::list_referenced_packs() {
  const auto location = storage::get_manifest_location(*record);
  storage::PackTable packs;
  insert_packs(packs, location.packs);
  const auto read_blob = [&](const storage::Blob& blob) {
    std::string content;
    for (const storage::Block& block : blob) {
      const storage::Pack& pack = packs.at(block.pack);
      const auto files = list_files(pack.holders.at(0), get_store_directory());
      content +=
          files.at(get_store_directory() / format_file_name(pack)).substr(pack_header_bytes + block.offset, block.size);
    }
    return content;
  };
  const auto manifest = storage::decode<storage::Manifest>(read_blob(location.manifest));
  insert_packs(packs, manifest.packs);
  for (const storage::OutputSegment& segment : manifest.output_segments) {
    insert_packs(packs, storage::decode<std::vector<storage::Pack>>(read_blob(segment.packs)));
  }
  std::set<std::string> names;
  for (const auto& [id, pack] : packs) {
    if (!id.is_output() || id.epoch > released_epoch_) names.insert(format_file_name(pack));
  }
  return names;
}

void SimulatedRun::release_outputs() {
  released_epoch_ = epoch_;
  for (const Node& node : nodes_) {
    node.machine->start_process([this](Platform& process) {
      storage::release_output_copies(process.get_disk(), store_directory, "run", {epoch_});
    });
  }
  simulation.run_for(5s);
}

void SimulatedRun::check_durability() {
  std::map<std::string, std::size_t> copy_counts;
  const auto count_copies = [&](const simulation::SimulatedDisk& disk) {
    for (const auto& [path, content] : disk.get_durable_snapshot()) {
      if (path.parent_path() == get_store_directory() && is_intact_pack(path, content)) ++copy_counts[path.filename()];
    }
  };
  count_copies(get_shared_disk());
  for (const Node& node : nodes_) {
    if (node.server != nullptr) count_copies(node.machine->get_disk());
  }
  const std::size_t required_count =
      options_.is_directory_shared ? 1 : std::min<std::size_t>(3, agent_count_ - lost_spares.size());
  for (const std::string& name : list_referenced_packs()) EXPECT_GE(copy_counts[name], required_count) << name;
}

bool SimulatedRun::run_to_step(std::uint64_t step) {
  target_step_ = step;
  simulation.get_scheduler().notify(waiters_);
  const auto is_reached = [&] {
    return resumed_count_ == members_.size() && get_acknowledged_step() >= step && (!record || record->epoch == epoch_);
  };
  simulation.run_until([&] { return is_interrupted || is_reached(); }, run_timeout);
  if (is_reached()) simulation.run_until([&] { return is_interrupted; }, 5s);  // Garbage collection.
  return is_reached() && !is_interrupted;
}

bool SimulatedRun::finish_run() {
  should_finish_ = true;
  simulation.get_scheduler().notify(waiters_);
  simulation.run_until([&] { return is_interrupted || finished_count_ == members_.size(); }, run_timeout);
  return finished_count_ == members_.size();
}

void SimulatedRun::add_spare(NodeId id) {
  start_agent(id);
  ASSERT_TRUE(simulation.run_until([&] { return nodes_[id].server != nullptr; }, run_timeout));
  ++agent_count_;
  peers_.push_back(list_peers({id}).front());
  for (const StoragePeer& peer : peers_) nodes_[peer.id].server->set_membership(epoch_, peers_, {{voters_}});
}

void SimulatedRun::mark_as_leaving(NodeId id) {
  std::ranges::find(peers_, id, &StoragePeer::id)->is_leaving = true;
  for (const StoragePeer& peer : peers_) nodes_[peer.id].server->set_membership(epoch_, peers_, {{voters_}});
}

void SimulatedRun::lose_power(NodeId id) {
  Node& node = nodes_[id];
  node.machine->lose_power();
  node.server = nullptr;
  node.client = nullptr;
}

void SimulatedRun::lose_all_power() {
  file_server_.lose_power();
  for (NodeId id = 0; id < nodes_.size(); ++id) lose_power(id);
}

void SimulatedRun::cut_link(NodeId source, NodeId destination) {
  nodes_[destination].is_cut = true;
  simulation.get_network().block_link(get_peer(source).machine, get_peer(destination).machine);
}

void SimulatedRun::set_paused(NodeId id, bool is_paused) {
  nodes_[id].is_paused = is_paused;
  nodes_[id].machine->set_paused(is_paused);
}

std::map<Path, std::string> SimulatedRun::list_files(NodeId id, const Path& directory) {
  const auto& disk = directory.string().starts_with("/shared") ? get_shared_disk() : get_disk(id);
  std::map<Path, std::string> files;
  for (auto& [path, content] : disk.get_visible_snapshot()) {
    if (content && path.parent_path() == directory) files[path] = std::move(*content);
  }
  return files;
}

}  // namespace reprise::testing
