#include "cli/copy_sources.hpp"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include "checkpoint/agent_state_file.hpp"
#include "checkpoint/pack_file.hpp"
#include "checkpoint/release_marker.hpp"
#include "cli/heartbeat_sender.hpp"
#include "cli/host_list.hpp"
#include "cli/launcher.hpp"
#include "cli/remote_protocol.hpp"
#include "cli/run_directory.hpp"
#include "cluster/system/child_process.hpp"
#include "files/output_change.hpp"
#include "files/output_hash.hpp"
#include "network/endpoint.hpp"
#include "supervision/line_stream.hpp"

namespace reprise::cli {
namespace {

using namespace storage;

constexpr Duration reconnection_delay = std::chrono::milliseconds(100);

std::vector<std::uint32_t> read_directory_modes(std::span<const std::string> paths) {
  std::vector<std::uint32_t> modes;
  for (std::error_code ignored; const std::string& path : paths) {
    const std::filesystem::file_status status = std::filesystem::status(path, ignored);
    modes.push_back(is_directory(status) ? static_cast<std::uint32_t>(status.permissions()) : 0);
  }
  return modes;
}

class LocalSource final : public CopySource {
 public:
  explicit LocalSource(RunLocation location) : location_(std::move(location)) {}

  Reply call(const std::string& bytes) override {
    try {
      const auto request = decode<CopyRequest>(bytes);
      if (request.kind == CopyRequest::Kind::list_states) return {true, serialize(read_states())};
      if (request.kind == CopyRequest::Kind::describe)
        return {true, encode(create_inventory(deserialize<StoredState>(request.run)))};
      if (request.kind == CopyRequest::Kind::read_blocks) return read_any_copy(request);
      if (request.kind == CopyRequest::Kind::hash_store && disk_.exists(Path(request.paths.at(0)) / ".zgroup"))
        return {true, encode(files::hash_output(request.paths[0]))};
      if (request.kind == CopyRequest::Kind::read_changes) return {true, encode(read_final_changes())};
      if (request.kind == CopyRequest::Kind::read_modes) return {true, encode(read_directory_modes(request.paths))};
      if (request.kind == CopyRequest::Kind::release) release_copies(request);
      return {true, ""};
    } catch (const std::exception& error) {
      return {false, error.what()};
    }
  }

 private:
  const std::vector<StoredState>& read_states() {
    const auto check_lock = [&](const Path& directory) {
      if (is_directory_locked(directory))
        throw std::invalid_argument(location_.run_directory + " is in use by a run that is still active");
    };
    locks_.push_back(exclude_runs(location_.run_directory));
    check_lock(location_.run_directory);
    const std::vector<NodeId> ids = list_node_directories(location_.run_directory);
    // The agents that a launcher starts on another host lock only their own directories.
    const bool has_run_lock = disk_.exists(Path(location_.run_directory) / lock_file_name);
    for (const NodeId id : ids) {
      const Path directory = get_node_directory(location_.run_directory, id);
      if (!has_run_lock) locks_.push_back(exclude_runs(directory));
      check_lock(directory);
    }
    states_ = read_stored_states(disk_, location_.run_directory, ids);
    if (const Path directory = location_.checkpoint_directory; !directory.empty()) {
      locks_.push_back(exclude_runs(directory));
      check_lock(directory);
      if (StoredState state = read_shared_state(disk_, directory); state.is_shared) states_.push_back(std::move(state));
    }
    return states_;
  }

  CopyInventory create_inventory(const StoredState& run) {
    run_id_ = run.run.run_id;
    CopyInventory inventory;
    ReleasePoint released;
    for (const StoredState& state : states_) {
      if (!state.run.run_id.empty() && !is_same_run(state.get_identity(), run.get_identity())) continue;
      if (!state.is_shared) node_ids_.push_back(state.node);
      const Path pack_directory = (state.is_shared ? Path(location_.checkpoint_directory)
                                                   : get_node_directory(location_.run_directory, state.node)) /
                                  pack_directory_name;
      if (!disk_.exists(pack_directory)) continue;
      directories_.push_back(pack_directory);
      const ReleasePoint own_point = read_release_point(disk_, pack_directory, run_id_);
      released = std::max(released, own_point);
      for (const std::string& name : disk_.list_directory(pack_directory)) {
        if (is_released_pack_name(name, own_point)) inventory.restored_file_names.push_back(name);
        if (pack_directories_[name].empty()) inventory.file_names.push_back(name);
        pack_directories_[name].push_back(pack_directory);
      }
    }
    inventory.released_epoch = released.epoch;
    inventory.released_position = released.position;
    return inventory;
  }

  Reply read_any_copy(const CopyRequest& request) {
    Reply reply;
    for (const Path& directory : pack_directories_[format_file_name(request.pack)]) {
      try {
        return {true, read_blocks(*open_pack(disk_, directory, request.pack), request.blocks)};
      } catch (const std::runtime_error& error) {
        reply.data = error.what();
      }
    }
    return reply;
  }

  std::vector<std::string> read_final_changes() {
    std::vector<std::string> documents;
    for (const NodeId id : node_ids_) {
      const Path directory = get_node_directory(location_.run_directory, id);
      for (const std::string& name : disk_.list_directory(directory)) {
        if (name.starts_with(files::final_changes_name) && !Path(name).has_extension())
          documents.push_back(read_file(disk_, directory / name));
      }
    }
    return documents;
  }

  void release_copies(const CopyRequest& request) {
    for (const Path& directory : directories_)
      release_output_copies(disk_, directory, run_id_, {request.epoch, request.position});
    for (const std::string& path : request.paths) {
      const std::string prefix = disk_.resolve_path(path).string() + files::part_suffix;
      for (const NodeId id : node_ids_) disk_.remove(prefix + std::to_string(id));
    }
    remove_temporary_outputs(location_.run_directory);
  }

  Disk& disk_ = get_system_disk();
  RunLocation location_;
  std::vector<Descriptor> locks_;
  std::vector<StoredState> states_;
  // Of the run that the collector has chosen.
  std::string run_id_;
  std::vector<NodeId> node_ids_;
  std::vector<Path> directories_;
  std::map<std::string, std::vector<Path>> pack_directories_;  ///< By file name.
};

std::string encode_line(std::string_view bytes) {
  return std::string(agent_line_prefix) + absl::Base64Escape({bytes.data(), bytes.size()}) + '\n';
}

/// Returns nothing for a line that a login shell has written.
std::optional<std::string> decode_line(const std::string& line) {
  const std::size_t offset = line.find(agent_line_prefix);
  std::string bytes;
  if (offset == std::string::npos || !absl::Base64Unescape(&line[offset + agent_line_prefix.size()], &bytes))
    return std::nullopt;
  return bytes;
}

HeartbeatSender& get_heartbeat_sender() {
  static HeartbeatSender sender;
  return sender;
}

class ProcessSource final : public CopySource {
 public:
  ProcessSource(std::vector<std::string> command, Duration timeout) : timeout_(timeout) {
    auto [channel, child_channel] = create_socket_pair();
    cluster::ChildProcess::Options options;
    options.arguments = std::move(command);
    options.descriptors = {{child_channel.get(), STDIN_FILENO}, {child_channel.get(), STDOUT_FILENO}};
    process_.emplace(std::move(options));
    channel_ = std::move(channel);
    reader_.emplace(channel_.get());
    get_heartbeat_sender().add_channel(channel_.get());
  }
  ~ProcessSource() override { get_heartbeat_sender().remove_channel(channel_.get()); }

  Reply call(const std::string& request) override {
    // A long request takes several writes, between which no heartbeat may be sent.
    get_heartbeat_sender().remove_channel(channel_.get());
    if (process_) write_all(channel_.get(), encode_line(request));
    get_heartbeat_sender().add_channel(channel_.get());
    pollfd source{channel_.get(), POLLIN, 0};
    while (process_ && poll(&source, 1, timeout_ / std::chrono::milliseconds(1)) > 0 && reader_->fill_buffer()) {
      while (const auto line = reader_->take_line()) {
        if (const auto reply = decode_line(*line)) return decode_reply(*reply);
      }
    }
    process_.reset();
    return {false, "no answer"};
  }

 private:
  Duration timeout_;
  std::optional<cluster::ChildProcess> process_;
  Descriptor channel_;
  std::optional<LineReader> reader_;
};

Credentials get_credentials(const NodeLayout& layout) {
  return {layout.secret, std::to_string(layout.nodes.size()), "collect", 0, layout.index};
}

class NetworkSource final : public CopySource {
 public:
  NetworkSource(const NodeLayout& layout, NodeId id, Duration timeout)
      : endpoint_(get_system_platform(), get_credentials(layout)),
        address_(layout.nodes[id]),
        id_(id),
        timeout_(timeout),
        connection_deadline_(get_time() + timeout) {}

  Reply call(const std::string& request) override {
    while (!failure_) {
      if (connection_ == 0) connection_ = endpoint_.connect(address_, id_);
      endpoint_.send(connection_, request);
      if (std::optional<Reply> reply = receive_reply()) return std::move(*reply);
      if (get_time() >= connection_deadline_) break;
      endpoint_.close(std::exchange(connection_, 0));
      failure_.reset();
      get_system_clock().sleep_for(reconnection_delay);
    }
    return {false, *failure_};
  }

 private:
  std::optional<Reply> receive_reply() {
    for (const Duration deadline = get_time() + timeout_; get_time() < deadline && !failure_;) {
      const auto event = endpoint_.receive(deadline - get_time());
      if (!event) continue;
      if (event->kind == ConnectionEvent::Kind::opened) connection_deadline_ = {};
      if (event->kind == ConnectionEvent::Kind::closed) failure_ = event->data;
      if (event->kind == ConnectionEvent::Kind::frame) return decode_reply(event->data);
    }
    if (!failure_) failure_ = "no answer";
    return std::nullopt;
  }

  Endpoint endpoint_;
  Address address_;
  NodeId id_;
  Duration timeout_;
  Duration connection_deadline_;
  ConnectionId connection_ = 0;
  std::optional<std::string> failure_;
};

}  // namespace

std::unique_ptr<CopySource> create_local_source(const RunLocation& location) {
  return std::make_unique<LocalSource>(location);
}

std::unique_ptr<CopySource> create_process_source(std::vector<std::string> command, Duration timeout) {
  return std::make_unique<ProcessSource>(std::move(command), timeout);
}

int serve_standard_streams(const RunLocation& location) {
  LocalSource source(location);
  auto [requests, request_writer] = create_pipe();
  // The locks of an agent whose collector is lost would prevent a resume. The main thread may be blocked in a reply.
  std::thread([writer = std::move(request_writer)] {
    LineReader input_reader(STDIN_FILENO);
    const auto forward_request = [&](const std::string& line) {
      if (line != heartbeat_command) write_all(writer.get(), line);
    };
    if (!receive_lines(STDIN_FILENO, input_reader, forward_request)) std::_Exit(1);
  }).detach();
  LineReader reader(requests.get());
  while (const auto line = reader.read_line()) {
    write_all(STDOUT_FILENO, encode_line(encode_reply(source.call(decode_line(*line).value_or("")))));
  }
  return 0;
}

std::unique_ptr<CopySource> create_network_source(const NodeLayout& layout, NodeId id, Duration timeout) {
  return std::make_unique<NetworkSource>(layout, id, timeout);
}

int serve_collector(const RunLocation& location, const NodeLayout& layout, Duration timeout) {
  const Address& address = layout.nodes[layout.index];
  Endpoint endpoint(get_system_platform(), get_credentials(layout),
                    get_system_network().listen({get_listen_host(address.host), address.port}));
  LocalSource source(location);
  // The collector may first wait as long for other machines.
  for (Duration deadline = get_time() + 3 * timeout; get_time() < deadline;) {
    const auto event = endpoint.receive(deadline - get_time());
    if (event && event->kind == ConnectionEvent::Kind::closed) break;
    if (!event || event->kind != ConnectionEvent::Kind::frame) continue;
    deadline = get_time() + no_timeout;
    const std::string bytes(event->data);
    endpoint.send(event->connection, encode_reply(source.call(bytes)));
    if (const auto request = decode<CopyRequest>(bytes); request.kind == CopyRequest::Kind::finish) {
      endpoint.linger(timeout);
      return request.epoch == 0 ? 1 : 0;
    }
  }
  throw std::runtime_error("the collecting node has not connected, or has disconnected");
}

}  // namespace reprise::cli
