#include "cluster/state_file.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <mutex>

#include "cluster/codec.hpp"
#include "reprise/error.hpp"

namespace reprise::cluster {
namespace {

constexpr std::string_view format_name = "reprise-agent-state ";
constexpr std::string_view format_version = "1";
constexpr const char* state_file_name = "agent-state";
constexpr const char* shared_state_directory_name = "agent-states";

std::string format_header(std::string_view body) {
  return fmt::format("{:016x} {}", XXH3_64bits(body.data(), body.size()), format_name);
}

/// The file is "CHECKSUM reprise-agent-state VERSION\nMESSAGEPACK". The checksum covers the version and the rest.
std::optional<NodeState> read_state(Disk& disk, const Path& path) {
  std::string text;
  try {
    text = read_file(disk, path);
  } catch (const std::system_error&) {
    return std::nullopt;
  }
  const std::size_t header_size = format_header("").size();
  if (text.size() < header_size) return std::nullopt;
  const std::string_view body = std::string_view(text).substr(header_size);
  if (!text.starts_with(format_header(body))) return std::nullopt;
  const std::string_view version = body.substr(0, body.find('\n'));
  if (version != format_version) {
    throw Error(fmt::format("{} has format version {}, but this release reads only version {}", path.string(), version,
                            format_version));
  }
  return decode<NodeState>(body.substr(version.size() + 1));
}

}  // namespace

void keep_newer(std::optional<Checkpoint>& checkpoint, const std::optional<Checkpoint>& candidate) {
  if (!candidate || (checkpoint && checkpoint->record == candidate->record)) return;
  if (!checkpoint || is_newer(candidate->get_record(), checkpoint->get_record())) checkpoint = candidate;
}

NodeState load_state(Disk& disk, const AgentConfig& config) {
  NodeState state = read_state(disk, Path(config.directory) / state_file_name).value_or(NodeState{});
  std::vector<Path> other_paths;
  if (config.id == 0) {
    for (const auto& directory : config.extra_directories) other_paths.push_back(Path(directory) / state_file_name);
  }
  const Path shared_path = Path(config.shared_directory) / shared_state_directory_name;
  if (!config.shared_directory.empty() && disk.exists(shared_path)) {
    for (const auto& name : disk.list_directory(shared_path)) other_paths.push_back(shared_path / name);
  }
  for (const Path& path : other_paths) {
    const auto other = read_state(disk, path);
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
  const std::string body = fmt::format("{}\n{}", format_version, encode(state));
  const std::string text = format_header(body) + body;
  create_directories(disk_, config_.directory);
  write_file_atomically(disk_, Path(config_.directory) / state_file_name, text);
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
