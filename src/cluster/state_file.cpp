#include "cluster/state_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>

#include "checkpoint/agent_state_file.hpp"
#include "cluster/codec.hpp"
#include "reprise/error.hpp"

namespace reprise::cluster {
namespace {

using storage::shared_state_directory_name;
using storage::state_copy_names;

constexpr std::size_t reserved_bytes = std::size_t{64} << 10;
constexpr Duration max_idle_duration = std::chrono::seconds(10);
constexpr Duration min_write_timeout = std::chrono::seconds(30);

using StateReader = std::optional<std::string> (*)(Disk&, const Path&);

NodeState read_state(Disk& disk, const AgentConfig& config, const Path& directory, StateReader read_body) {
  std::optional<std::string> body;
  try {
    body = read_body(disk, directory);
  } catch (const Error&) {
    if (!config.is_restart) throw;  // Within a run, the other nodes do not rely on this disk.
  }
  NodeState state = body ? decode<NodeState>(*body) : NodeState{};
  state.has_untracked_outputs |= state.rank == 0 && !state.output_epoch;
  if (state.checkpoint && state.checkpoint->lineage.epoch == 0)
    state.checkpoint->lineage.epoch = state.checkpoint->get_record().epoch;
  return state;
}

/// Makes `state` that of `other`, in which this node had no rank.
void adopt_state(NodeState& state, NodeState other) {
  other.promised_epoch = std::max(other.promised_epoch, state.promised_epoch);
  other.output_epoch = other.history.run_id == state.history.run_id ? state.get_output_epoch() : 0;
  other.has_untracked_outputs = state.has_untracked_outputs;
  other.rank.reset();
  state = std::move(other);
}

void merge_extra_state(NodeState& state, NodeState other) {
  // The record of another run must stay until clear_other_run() has dealt with it.
  if (state.last_epoch != 0 && !is_same_run(state.get_identity(), other.get_identity()) &&
      !other.history.has_overwritten(state.history.run_id))
    return;
  state.has_untracked_outputs |= other.has_untracked_outputs;
  std::optional<Checkpoint> checkpoint = other.checkpoint;
  const bool is_other_run = state.history.run_id != other.history.run_id;
  if (!is_other_run && other.last_epoch < state.history.superseding_epoch) checkpoint.reset();
  if (!is_other_run && state.last_epoch >= other.history.superseding_epoch) keep_newer(checkpoint, state.checkpoint);
  state.promised_epoch = std::max(state.promised_epoch, other.promised_epoch);
  if (!is_other_run) keep_newer(state.history.membership, other.history.membership);
  if (is_other_run || other.last_epoch > state.last_epoch) adopt_state(state, std::move(other));
  state.checkpoint = std::move(checkpoint);
}

// The coordinator saves a record there before it is acknowledged. The node's own may be that of another directory.
void merge_shared_state(NodeState& state, NodeState shared) {
  if (state.last_epoch == shared.last_epoch && state.history.commands == shared.history.commands &&
      state.history.run_id == shared.history.run_id) {
    state.promised_epoch = std::max(state.promised_epoch, shared.promised_epoch);
    state.checkpoint = std::move(shared.checkpoint);
    keep_newer(state.history.membership, shared.history.membership);
  } else {
    adopt_state(state, std::move(shared));
  }
}

/// Whether `directory` holds a state of the run of `state` that is at least as recent.
bool has_recent_state(Disk& disk, const AgentConfig& config, const Path& directory, StateReader read_body,
                      const NodeState& state) try {
  const NodeState other = read_state(disk, config, directory, read_body);
  return other.history.run_id == state.history.run_id && other.last_epoch >= state.last_epoch;
} catch (const std::runtime_error&) {
  return false;
}

/// Overwrites reserved space, so that a node whose disk has filled up can still save commit records.
void overwrite_copy(Disk& disk, const Path& path, std::string text) {
  const auto file = disk.open_file(path, OpenMode::update);
  // A backup by `cp -al` must keep its own record.
  const bool is_linked = disk.get_status(path).link_count > 1;
  if (is_linked || file->get_size() < reserved_bytes) text.resize(std::max(text.size(), reserved_bytes), ' ');
  if (is_linked) return write_file_atomically(disk, path, text);
  file->write(0, text);
  file->sync();
  file->close();
}

}  // namespace

void keep_newer(std::optional<Checkpoint>& checkpoint, const std::optional<Checkpoint>& candidate) {
  if (!candidate || (checkpoint && checkpoint->record == candidate->record)) return;
  if (!checkpoint || is_newer(candidate->get_record(), checkpoint->get_record())) checkpoint = candidate;
}

NodeState load_own_state(Disk& disk, const AgentConfig& config) {
  return read_state(disk, config, config.directory, storage::read_node_state_file);
}

NodeState load_state(Disk& disk, const AgentConfig& config) {
  NodeState state = load_own_state(disk, config);
  const auto merge_directory = [&](const std::string& directory) {
    try {
      NodeState other = read_state(disk, config, directory, storage::read_node_state_file);
      if (other.last_epoch != 0) merge_extra_state(state, std::move(other));
    } catch (const Error&) {
      if (!state.checkpoint) throw;
    }
  };
  // The nodes of a local run all have the same extra directories.
  if (!config.is_local || config.id == 0) std::ranges::for_each(config.extra_directories, merge_directory);
  // A resume on fewer nodes collects the packs of the others, without a quorum of them. Node 0 is in every run, but may
  // have failed during it. So a node that was left out reads enough states to include one of each quorum.
  if (config.is_resume && config.id != 0) {
    const Path run_directory = Path(config.directory).parent_path();
    merge_directory(run_directory / "node-0");
    const std::uint32_t former_count = state.history.node_count;
    for (NodeId node = 1; config.id >= former_count && node <= former_count / 2; ++node)
      merge_directory(run_directory / ("node-" + std::to_string(node)));
  }
  if (config.shared_directory.empty()) return state;
  NodeState shared = read_state(disk, config, config.shared_directory, storage::read_shared_state_file);
  if (shared.last_epoch != 0) merge_shared_state(state, std::move(shared));
  return state;
}

std::uint64_t find_coordinator_epoch(Disk& disk, const AgentConfig& config, const NodeState& state) {
  if (config.is_local) return 0;
  std::uint64_t epoch = state.get_output_epoch();
  for (const std::string& directory : config.extra_directories) {
    try {
      const NodeState other = read_state(disk, config, directory, storage::read_node_state_file);
      if (other.history.run_id == state.history.run_id) epoch = std::max(epoch, other.get_output_epoch());
    } catch (const Error&) {  // load_state() has decided whether the run can do without this state.
    }
  }
  return epoch;
}

StateScope find_state_scope(Disk& disk, const AgentConfig& config, const NodeState& state) try {
  if (!config.shared_directory.empty()) return StateScope::run;
  if (config.is_local || state.last_epoch == 0) return StateScope::node;
  const Path run_directory = Path(config.directory).parent_path();
  const std::vector<std::string> entries = disk.list_directory(run_directory);
  const std::set<std::string> names(entries.begin(), entries.end());
  std::set<std::string> merged_names{Path(config.directory).filename()};
  for (const Path directory : config.extra_directories) merged_names.insert(directory.filename());
  std::vector<std::string> remote_names;
  bool has_all_directories = true;
  bool has_merged_machine = true;
  for (NodeId node = 0; node < config.get_node_count(); ++node) {
    const std::string name = fmt::format("node-{}", node);
    has_all_directories &= names.contains(name);
    if (config.get_node(node).host == config.get_node(config.id).host) {
      has_merged_machine &= merged_names.contains(name);
    } else {
      remote_names.push_back(name);
    }
  }
  // A separate disk may have the directories of other machines too, from a copy or from another host order.
  const auto is_recent = [&](const std::string& name) {
    return has_recent_state(disk, config, run_directory / name, storage::read_node_state_file, state);
  };
  if (has_all_directories && std::ranges::any_of(remote_names, is_recent)) return StateScope::run;
  return has_merged_machine ? StateScope::machine : StateScope::node;
} catch (const std::system_error&) {
  return StateScope::node;
}

bool has_shared_state(Disk& disk, const AgentConfig& config, const NodeState& state) try {
  // Unlike a look-up, a listing is never answered from the cache of a network file system.
  return std::ranges::count(disk.list_directory(config.shared_directory), shared_state_directory_name) != 0 &&
         has_recent_state(disk, config, config.shared_directory, storage::read_shared_state_file, state);
} catch (const std::system_error&) {
  return false;
}

StateFile::StateFile(Platform& platform, const AgentConfig& config, std::function<void()> wake)
    : clock_(platform.get_clock()),
      disk_(platform.get_disk()),
      config_(config),
      wake_(std::move(wake)),
      monitor_(platform.create_monitor()),
      thread_(platform.start_thread([this] { write_states(); })) {}

StateFile::~StateFile() {
  const std::scoped_lock lock(*monitor_);
  is_closing_ = true;
  monitor_->notify_all();
}

std::uint64_t StateFile::save_state(const NodeState& state, SharedCopy shared_copy) {
  const std::scoped_lock lock(*monitor_);
  state_ = state;
  if (shared_copy == SharedCopy::required) required_version_ = version_ + 1;
  if (version_ == saved_version_) tick_count_ = 0;
  monitor_->notify_all();
  return ++version_;
}

std::uint64_t StateFile::repeat_write() {
  const std::scoped_lock lock(*monitor_);
  if (version_ != saved_version_ || version_ == 0) return version_;
  tick_count_ = 0;
  monitor_->notify_all();
  return ++version_;
}

bool StateFile::is_saved(std::uint64_t version) {
  const std::scoped_lock lock(*monitor_);
  return saved_version_ >= version;
}

StateFile::WriteTimes StateFile::get_write_times() {
  const std::scoped_lock lock(*monitor_);
  WriteTimes times = write_times_;
  (is_writing_ ? times.pending : times.idle_time) = clock_.get_time() - write_time_;
  return times;
}

void StateFile::record_write_time() {
  const std::scoped_lock lock(*monitor_);
  const Duration now = clock_.get_time();
  write_times_ = {write_times_.last, now - std::exchange(write_time_, now)};
  is_writing_ = false;
}

std::string StateFile::get_error() {
  const std::scoped_lock lock(*monitor_);
  return error_;
}

bool StateFile::handle_tick() {
  const std::scoped_lock lock(*monitor_);
  const Duration duration = ++tick_count_ * config_.get_heartbeat_interval();
  const Duration timeout = std::max(min_write_timeout, 8 * config_.failure_timeout);
  const bool is_idle = version_ == saved_version_;
  if (!is_idle && !is_writing_shared_copy_ && error_.empty() && duration >= timeout)
    error_ =
        fmt::format("a write to {} has not returned after {} s", config_.directory, timeout / std::chrono::seconds(1));
  return duration >= max_idle_duration && (is_idle || !error_.empty());
}

void StateFile::write_states() {
  std::unique_lock lock(*monitor_);
  while (true) {
    monitor_->wait([&] { return is_closing_ || version_ > saved_version_; });
    if (version_ == saved_version_) return;
    const NodeState state = state_;
    const std::uint64_t version = version_;
    const bool needs_shared_copy = required_version_ > saved_version_;
    is_writing_ = true;
    write_time_ = clock_.get_time();
    lock.unlock();
    std::string error;
    try {
      write_state(state);
    } catch (const std::system_error& exception) {
      if (needs_shared_copy || !is_writing_shared_copy_) error = exception.what();
    }
    lock.lock();
    error_ = error;
    is_writing_ = false;
    is_writing_shared_copy_ = false;
    if (error.empty()) {
      saved_version_ = version;
      tick_count_ = 0;
    }
    wake_();
    if (!error.empty() && monitor_->wait_for(config_.get_heartbeat_interval(), [&] { return is_closing_; })) return;
  }
}

void StateFile::write_state(const NodeState& state) {
  const std::string text = storage::format_state_file(encode(state));
  const Path node_directory = config_.directory;
  if (!std::ranges::all_of(state_copy_names, [&](const char* name) { return disk_.exists(node_directory / name); }))
    is_directory_synced_ = false;
  if (!is_directory_synced_) create_directories(disk_, node_directory);
  // A power loss can tear only one of the two copies.
  for (const char* name : state_copy_names) overwrite_copy(disk_, node_directory / name, text);
  if (!is_directory_synced_) disk_.sync_directory(config_.directory);
  is_directory_synced_ = true;
  record_write_time();
  // A periodic write must not need space in the shared directory.
  if (config_.shared_directory.empty() || state.rank != 0 || text == shared_text_) return;

  is_writing_shared_copy_ = true;
  // One file for each epoch, so that a deposed coordinator cannot overwrite the record of its successor.
  const Path directory = Path(config_.shared_directory) / shared_state_directory_name;
  const std::string name = fmt::format("{:020}", state.last_epoch);
  create_directories(disk_, directory);
  write_file_atomically(disk_, directory / name, text);
  for (const auto& other_name : disk_.list_directory(directory)) {
    if (other_name < name) disk_.remove(directory / other_name);
  }
  shared_text_ = text;
}

}  // namespace reprise::cluster
