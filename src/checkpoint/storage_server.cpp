// One thread serves requests from the local disk. A second one does the work that waits for other servers (relaying
// and garbage collection), and a third forwards requests, so that two servers never wait for each other.
#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "checkpoint/block_relay.hpp"
#include "checkpoint/job_queue.hpp"
#include "checkpoint/mailbox.hpp"
#include "checkpoint/pack_file.hpp"
#include "checkpoint/protocol.hpp"
#include "checkpoint/referenced_packs.hpp"
#include "checkpoint/release_marker.hpp"
#include "checkpoint/request_forwarder.hpp"
#include "checkpoint/storage.hpp"
#include "checkpoint/temporary_files.hpp"

namespace reprise::storage {
namespace {

/// A restore counts as complete once it has requested no block for this long. TCP resends a lost packet after 200 ms.
constexpr Duration max_restore_request_gap = std::chrono::milliseconds(250);
/// The first repair of an epoch waits so long for the first request of a restore.
constexpr Duration max_restore_start_delay = std::chrono::milliseconds(50);
constexpr Duration delay_poll_interval = max_restore_start_delay / 5;

class Server final : public StorageServer {
 public:
  Server(Platform& platform, std::unique_ptr<Listener> listener, StorageServerOptions options)
      : platform_(platform),
        disk_(platform.get_disk()),
        clock_(platform.get_clock()),
        options_(std::move(options)),
        upload_token_(generate_token(platform)),
        endpoint_(platform, get_storage_credentials(options_.credentials, options_.id), std::move(listener)),
        monitor_(platform.create_monitor()),
        relay_(platform, options_.credentials, options_.id, [this](NodeId id) { return is_live(id); }),
        relay_jobs_(platform, [](const std::exception&) { /* The next acknowledgement repeats the collection. */ }),
        forwarder_(platform, options_, [this](NodeId id) { return is_live(id); }),
        forwarding_jobs_(platform, [](const std::exception&) { /* The request is malformed, and times out. */ }),
        thread_(platform.start_thread([this] { serve_requests(); })) {}

  ~Server() override {
    is_stopping_ = true;
    endpoint_.wake();
    relay_.cancel();
    forwarder_.cancel();
  }

  void set_membership(std::uint64_t epoch, std::vector<StoragePeer> peers, Quorum quorum) override {
    const std::scoped_lock lock(*monitor_);
    // The relay thread may be waiting for the node that has just failed, and the restore needs that thread.
    if (epoch > announced_epoch_) relay_.set_interrupted(true);
    announced_epoch_ = std::max(announced_epoch_, epoch);
    peers_ = std::make_shared<const std::vector<StoragePeer>>(std::move(peers));
    quorum_ = std::move(quorum);
  }

  Duration get_cpu_time() override {
    const std::scoped_lock lock(*monitor_);
    const Duration previous_time = std::exchange(total_cpu_time_, thread_->get_cpu_time() + relay_jobs_.get_cpu_time());
    const auto output_bytes = static_cast<double>(served_output_bytes_.exchange(0));
    const auto other_bytes = static_cast<double>(served_other_bytes_.exchange(0) + 1);
    return checkpoint_cpu_time_ += std::chrono::duration_cast<Duration>((total_cpu_time_ - previous_time) *
                                                                        other_bytes / (other_bytes + output_bytes));
  }

  bool is_disk_slow() override { return disk_speed_.is_slow(clock_.get_time()); }

  void collect_garbage(const CommitRecord& record) override {
    {
      const std::scoped_lock lock(*monitor_);
      if (acknowledged_record_ && is_newer(*acknowledged_record_, record)) return;
      acknowledged_record_ = record;
    }
    relay_jobs_.submit_job([this, record] { remove_superseded_files(record); });
  }

 private:
  /// A request of a repair, which waits while another node restores its tiles from this one.
  struct DelayedRequest {
    ConnectionId connection;
    Duration deadline;
    std::string frame;
  };

  void serve_requests() {
    while (!is_stopping_) {
      const auto event = endpoint_.receive(delayed_requests_.empty() ? no_timeout : delay_poll_interval);
      if (event && event->kind == ConnectionEvent::Kind::frame) serve_request(event->connection, event->data);
      if (event && event->kind == ConnectionEvent::Kind::closed) uploads_.erase(event->connection);
      for (auto& [connection, reply] : take_relayed_replies()) send_reply(connection, std::move(reply));
      serve_delayed_requests();
    }
  }

  void serve_delayed_requests() {
    for (DelayedRequest& request : std::exchange(delayed_requests_, {})) {
      if (clock_.get_time() >= std::min(request.deadline, restore_end_time_)) {
        serve_request(request.connection, request.frame, false);
      } else {
        delayed_requests_.push_back(std::move(request));
      }
    }
  }

  void serve_request(ConnectionId connection, std::string_view frame, bool may_delay = true) {
    std::optional<Reply> reply;
    try {
      const std::string_view whole_frame = frame;
      const Request request = decode_request(frame);
      if (may_delay && request.max_delay_milliseconds != 0) {
        if (request.epoch > repair_epoch_)
          restore_end_time_ = std::max(restore_end_time_, clock_.get_time() + max_restore_start_delay);
        repair_epoch_ = std::max(repair_epoch_, request.epoch);
        const Duration deadline = clock_.get_time() + std::chrono::milliseconds(request.max_delay_milliseconds);
        return delayed_requests_.push_back({connection, deadline, std::string(whole_frame)});
      }
      if (auto result = execute_request(connection, request, frame)) reply = Reply{true, std::move(*result)};
      (request.pack.id.is_output() ? served_output_bytes_ : served_other_bytes_) +=
          frame.size() + (reply ? reply->data.size() : 0);
    } catch (const std::exception& error) {
      reply = Reply{false, error.what()};
    }
    if (!reply) return;
    if (!reply->is_success) uploads_.erase(connection);
    send_reply(connection, std::move(*reply));
  }

  /// Returns nothing if the reply is sent later.
  std::optional<std::string> execute_request(ConnectionId connection, const Request& request, std::string_view data) {
    if (request.operation >= Operation::check_epoch) check_epoch(request.epoch);
    switch (request.operation) {
      case Operation::read_blocks: {
        std::string bytes = read_any_copy(request.pack, [&](File& file) { return read_blocks(file, request.blocks); });
        if (request.is_compressed) bytes = compress_data(bytes);
        if (!request.pack.id.is_output()) restore_end_time_ = clock_.get_time() + max_restore_request_gap;
        return bytes;
      }
      case Operation::read_chunk:
        return read_any_copy(request.pack, [&](File& file) {
          // All chunks must come from one intact copy, of which this machine may have several.
          if (request.index == 0 || !options_.extra_directories.empty()) verify_pack(file, request.pack);
          return read_chunk(file, request.index);
        });
      case Operation::relay_block:
        relay_jobs_.submit_job([this, connection, pack = request.pack, block = request.blocks.at(0)] {
          queue_reply(connection, relay_.fetch_block(*begin_relay_job(), pack, block));
        });
        return std::nullopt;
      case Operation::forward:
        forwarding_jobs_.submit_job(
            [this, connection, server_id = request.index, frame = std::string(data), arrival_time = clock_.get_time()] {
              queue_reply(connection, forwarder_.forward_request(*get_peers(), server_id, frame, arrival_time));
            });
        return std::nullopt;
      case Operation::list_peers: {
        std::vector<PeerEntry> entries;
        const auto peers = get_peers();
        for (const StoragePeer& peer : *peers) entries.push_back({peer});
        return encode(entries);
      }
      case Operation::get_directory:
        return disk_.resolve_path(options_.directory);
      case Operation::find_file:
        return disk_.exists(data) ? "1" : "0";
      case Operation::check_release:
        return encode(find_released_position(request.pack.id.epoch));
      case Operation::get_quorum: {
        const std::scoped_lock lock(*monitor_);
        return encode(quorum_);
      }
      case Operation::check_epoch:
        // A restarted server has forgotten the epochs that it has confirmed.
        if (get_peers()->empty()) throw std::runtime_error("the node has not joined the run yet");
        return "";
      case Operation::write_chunk:
        write_chunk(connection, request, request.is_compressed ? std::string_view(decompress_data(data)) : data);
        return "";
      case Operation::adopt_pack:
        prepare_directory();
        adopt_pack(disk_, options_.directory, request.pack, data);
        record_verification(request.pack);
        return "";
      case Operation::verify_packs:
        for (const Pack& pack : decode<std::vector<Pack>>(data)) {
          if (options_.is_directory_shared || is_holder(pack, options_.id)) verify_own_copy(pack);
        }
        return "";
      case Operation::find_packs:
        for (const Pack& pack : decode<std::vector<Pack>>(data)) {
          if (options_.is_directory_shared || is_holder(pack, options_.id)) open_pack(disk_, options_.directory, pack);
        }
        return "";
      case Operation::remove_packs:
        for (const Pack& pack : decode<std::vector<Pack>>(data))
          disk_.remove(options_.directory / format_file_name(pack));
        return "";
      case Operation::post_message:
        mailboxes_[request.topic].post_message(request.sender, request.index, data);
        deliver_message(request.topic);
        return "";
      case Operation::receive_message:
        mailboxes_[request.topic].request_message(connection, request.index);
        deliver_message(request.topic);
        return std::nullopt;
    }
    throw std::runtime_error(fmt::format("unknown operation {}", static_cast<int>(request.operation)));
  }

  void check_epoch(std::uint64_t request_epoch) {
    std::unique_lock lock(*monitor_);
    const std::uint64_t newest_epoch = std::max(announced_epoch_, request_epoch);
    lock.unlock();
    if (newest_epoch > epoch_) {
      epoch_ = newest_epoch;
      uploads_.clear();
      mailboxes_.clear();
      verification_times_.clear();
    }
    if (request_epoch < epoch_) {
      throw std::runtime_error(fmt::format("epoch {} is stale: the run is in epoch {}", request_epoch, epoch_));
    }
  }

  std::string read_any_copy(const Pack& pack, const std::function<std::string(File&)>& read_copy) {
    try {
      return read_copy(*open_pack(disk_, options_.directory, pack));
    } catch (const std::runtime_error&) {
      for (const Path& directory : options_.extra_directories) {
        try {
          return read_copy(*open_pack(disk_, directory, pack));
        } catch (const std::runtime_error&) {  // Most directories have no copy.
        }
      }
      throw;
    }
  }

  /// Throws unless output files of `epoch` have been released. The agent has removed the markers of other runs.
  std::uint64_t find_released_position(std::uint64_t epoch) {
    ReleasePoint point = read_release_point(disk_, options_.directory);
    for (const Path& directory : options_.extra_directories)
      point = std::max(point, read_release_point(disk_, directory));
    if (point.epoch < epoch) throw std::runtime_error("the pack is not released");
    return point.epoch == epoch ? point.position : UINT64_MAX;
  }

  void write_chunk(ConnectionId connection, const Request& request, std::string_view data) {
    if (request.index == 0) {
      uploads_.erase(connection);
      prepare_directory();
      uploads_.try_emplace(connection, disk_, options_.directory, request.pack,
                           fmt::format("{}-{}", upload_token_, connection));
    }
    const auto upload = uploads_.find(connection);
    if (upload == uploads_.end()) throw std::runtime_error("the upload was interrupted");
    const auto read_time = [this] { return clock_.get_time() - platform_.measure_scheduling_delay(); };
    const Duration start_time = read_time();
    const bool is_complete = upload->second.append_chunk(request.index, data);
    disk_speed_.add_write(data.size(), is_complete, read_time() - start_time, clock_.get_time());
    if (is_complete) {
      uploads_.erase(upload);
      record_verification(request.pack);
    }
  }

  void verify_own_copy(const Pack& pack) {
    const auto file = open_pack(disk_, options_.directory, pack);
    const auto entry = verification_times_.find(format_file_name(pack));
    if (entry != verification_times_.end() && clock_.get_time() < entry->second + scrub_interval) return;
    verify_pack(*file, pack);
    // The upload may have failed, or its process may have crashed, between the rename and this call.
    prepare_directory();
    disk_.sync_directory(options_.directory);
    record_verification(pack);
  }

  void prepare_directory() {
    if (is_directory_durable_ && disk_.exists(options_.directory)) return;
    is_directory_durable_ = false;
    create_directories(disk_, options_.directory);
    is_directory_durable_ = true;
  }

  void record_verification(const Pack& pack) {
    const Duration now = clock_.get_time();
    if (now > last_pruning_time_ + scrub_interval) {
      std::erase_if(verification_times_, [&](const auto& entry) { return entry.second <= last_pruning_time_; });
      last_pruning_time_ = now;
    }
    verification_times_[format_file_name(pack)] = now;
  }

  void deliver_message(const std::string& topic) {
    if (auto delivery = mailboxes_[topic].take_delivery()) {
      send_reply(delivery->connection, {true, std::move(delivery->message)});
    }
  }

  void send_reply(ConnectionId connection, Reply reply) { endpoint_.send(connection, encode_reply(std::move(reply))); }

  std::vector<std::pair<ConnectionId, Reply>> take_relayed_replies() {
    const std::scoped_lock lock(*monitor_);
    return std::exchange(relayed_replies_, {});
  }

  std::shared_ptr<const std::vector<StoragePeer>> get_peers() {
    const std::scoped_lock lock(*monitor_);
    return peers_;
  }

  // The relay thread

  bool is_live(NodeId id) { return id == options_.id || std::ranges::count(*get_peers(), id, &StoragePeer::id) != 0; }

  std::shared_ptr<const std::vector<StoragePeer>> begin_relay_job() {
    const std::scoped_lock lock(*monitor_);
    relay_.set_interrupted(false);
    return peers_;
  }

  void queue_reply(ConnectionId connection, Reply reply) {
    const std::scoped_lock lock(*monitor_);
    relayed_replies_.emplace_back(connection, std::move(reply));
    endpoint_.wake();
  }

  bool is_superseded(const CommitRecord& record) {
    const std::scoped_lock lock(*monitor_);
    return is_newer(*acknowledged_record_, record);
  }

  void remove_superseded_files(const CommitRecord& record) {
    const auto peers = begin_relay_job();
    if (is_superseded(record)) return;
    if (options_.is_directory_shared && (peers->empty() || peers->front().id != options_.id)) return;
    const ManifestLocation location = get_manifest_location(record);
    if (location.references.empty()) return;  // The resumed checkpoint is about to be committed again, with them.
    relay_.clear_cache();
    referenced_packs_.set_checkpoint(location, [&](const Pack& pack, const Block& block) {
      Reply reply = relay_.fetch_block(*peers, pack, block);
      if (!reply.is_success) throw std::runtime_error(reply.data);
      return std::move(reply.data);
    });
    const auto is_referenced = std::bind_front(&ReferencedPacks::has_file_name, &referenced_packs_);
    remove_superseded_packs(disk_, options_.directory, record, is_referenced);
    for (const Path& directory : options_.extra_directories) {
      remove_superseded_packs(disk_, directory, record, is_referenced);
    }
  }

  Platform& platform_;
  Disk& disk_;
  Clock& clock_;
  const StorageServerOptions options_;
  const std::string upload_token_;
  std::atomic<bool> is_stopping_ = false;
  // Since the last call of get_cpu_time().
  std::atomic<std::uint64_t> served_output_bytes_ = 0;
  std::atomic<std::uint64_t> served_other_bytes_ = 0;

  // Used by the serving thread.
  Endpoint endpoint_;
  std::uint64_t epoch_ = 0;
  bool is_directory_durable_ = false;
  std::map<ConnectionId, PackUpload> uploads_;
  std::vector<DelayedRequest> delayed_requests_;
  Duration restore_end_time_{0};
  std::uint64_t repair_epoch_ = 0;  ///< The newest one of any DelayedRequest.
  std::map<std::string, Mailbox> mailboxes_;
  std::map<std::string, Duration> verification_times_;
  Duration last_pruning_time_{0};
  DiskSpeedMeter disk_speed_;

  // Guarded by monitor_.
  std::unique_ptr<Monitor> monitor_;
  Duration total_cpu_time_{0};
  Duration checkpoint_cpu_time_{0};
  std::uint64_t announced_epoch_ = 0;
  std::shared_ptr<const std::vector<StoragePeer>> peers_ = std::make_shared<const std::vector<StoragePeer>>();
  Quorum quorum_;
  std::optional<CommitRecord> acknowledged_record_;
  std::vector<std::pair<ConnectionId, Reply>> relayed_replies_;

  // Used by the relay thread.
  ReferencedPacks referenced_packs_;
  BlockRelay relay_;
  JobQueue relay_jobs_;

  RequestForwarder forwarder_;
  JobQueue forwarding_jobs_;
  std::unique_ptr<Thread> thread_;
};

}  // namespace
}  // namespace reprise::storage

namespace reprise {

std::unique_ptr<StorageServer> create_storage_server(Platform& platform, std::unique_ptr<Listener> listener,
                                                     StorageServerOptions options) {
  return std::make_unique<storage::Server>(platform, std::move(listener), std::move(options));
}

}  // namespace reprise
