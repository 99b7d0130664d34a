#include "cluster/state_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>

#include "checkpoint/agent_state_file.hpp"
#include "cluster/codec.hpp"

namespace reprise::cluster {
namespace {

using storage::shared_state_directory_name;
using storage::state_copy_names;

constexpr std::size_t reserved_bytes = std::size_t{64} << 10;

std::optional<NodeState> read_state(Disk& disk, const Path& path) {
  const auto body = storage::read_state_file(disk, path);
  return body ? std::optional(decode<NodeState>(*body)) : std::nullopt;
}

std::optional<NodeState> read_first_copy(Disk& disk, const Path& directory) {
  for (const char* name : state_copy_names) {
    if (auto state = read_state(disk, directory / name)) return state;
  }
  return std::nullopt;
}

/// Overwrites reserved space, so that a node whose disk has filled up can still save commit records.
void overwrite_copy(Disk& disk, const Path& path, std::string text) {
  const auto file = disk.open_file(path, OpenMode::update);
  if (file->get_size() < reserved_bytes) text.resize(std::max(text.size(), reserved_bytes), ' ');
  file->write(0, text);
  file->sync();
  file->close();
}

}  // namespace

void keep_newer(std::optional<Checkpoint>& checkpoint, const std::optional<Checkpoint>& candidate) {
  if (!candidate || (checkpoint && checkpoint->record == candidate->record)) return;
  if (!checkpoint || is_newer(candidate->get_record(), checkpoint->get_record())) checkpoint = candidate;
}

NodeState load_state(Disk& disk, const AgentConfig& config) {
  NodeState state = read_first_copy(disk, config.directory).value_or(NodeState{});
  std::vector<std::optional<NodeState>> other_states;
  if (config.id == 0) {
    for (const auto& directory : config.extra_directories) other_states.push_back(read_first_copy(disk, directory));
  }
  const Path shared_path = Path(config.shared_directory) / shared_state_directory_name;
  if (!config.shared_directory.empty() && disk.exists(shared_path)) {
    for (const auto& name : disk.list_directory(shared_path))
      other_states.push_back(read_state(disk, shared_path / name));
  }
  for (const auto& other : other_states) {
    if (!other) continue;
    state.promised_epoch = std::max(state.promised_epoch, other->promised_epoch);
    keep_newer(state.checkpoint, other->checkpoint);
    if (other->last_epoch <= state.last_epoch) continue;
    state.last_epoch = other->last_epoch;
    state.rank.reset();
    state.history = other->history;
    state.printed_line_count = other->printed_line_count;
  }
  return state;
}

StateFile::StateFile(Platform& platform, const AgentConfig& config, std::function<void()> wake)
    : disk_(platform.get_disk()),
      config_(config),
      wake_(std::move(wake)),
      monitor_(platform.create_monitor()),
      thread_(platform.start_thread([this] { write_states(); })) {}

StateFile::~StateFile() {
  const std::scoped_lock lock(*monitor_);
  is_closing_ = true;
  monitor_->notify_all();
}

std::uint64_t StateFile::save_state(const NodeState& state) {
  const std::scoped_lock lock(*monitor_);
  state_ = state;
  monitor_->notify_all();
  return ++version_;
}

bool StateFile::is_saved(std::uint64_t version) {
  const std::scoped_lock lock(*monitor_);
  return saved_version_ >= version;
}

std::string StateFile::get_error() {
  const std::scoped_lock lock(*monitor_);
  return error_;
}

void StateFile::write_states() {
  std::unique_lock lock(*monitor_);
  while (true) {
    monitor_->wait([&] { return is_closing_ || version_ > saved_version_; });
    if (version_ == saved_version_) return;
    const NodeState state = state_;
    const std::uint64_t version = version_;
    lock.unlock();
    std::string error;
    try {
      write_state(state);
    } catch (const std::system_error& exception) {
      error = exception.what();
    }
    lock.lock();
    error_ = error;
    if (error.empty()) saved_version_ = version;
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
  if (config_.shared_directory.empty() || state.rank != 0) return;

  // One file for each epoch, so that a deposed coordinator cannot overwrite the record of its successor.
  const Path directory = Path(config_.shared_directory) / shared_state_directory_name;
  const std::string name = fmt::format("{:020}", state.last_epoch);
  create_directories(disk_, directory);
  write_file_atomically(disk_, directory / name, text);
  for (const auto& other_name : disk_.list_directory(directory)) {
    if (other_name < name) disk_.remove(directory / other_name);
  }
}

}  // namespace reprise::cluster
