// The non-blocking side of saving: every call of the runtime becomes a job of the CheckpointWriter's thread.
#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <mutex>

#include "checkpoint/checkpoint_reader.hpp"
#include "checkpoint/checkpoint_writer.hpp"
#include "checkpoint/job_queue.hpp"
#include "checkpoint/storage.hpp"
#include "reprise/error.hpp"

namespace reprise::storage {
namespace {

/// Issuing blocks while this many log blocks wait for replication.
constexpr std::size_t max_bounded_job_count = 128;
constexpr Duration max_snapshot_time_per_byte(2);
constexpr std::size_t min_snapshot_bytes = std::size_t{128} << 10;  ///< A small tile may complete a batch of the spool.
/// The log goes to the writer in pieces that end at multiples of this, so that only the writer buffers a whole block.
constexpr std::size_t log_piece_bytes = log_block_bytes / 16;

StorageClientOptions validate_options(StorageClientOptions options) {
  if (options.node_index >= options.members.size()) {
    throw Error(fmt::format("node_index {} is not among the {} members", options.node_index, options.members.size()));
  }
  if (options.resume_record && options.resume_record->epoch >= options.epoch) {
    throw Error(fmt::format("epoch {} is not newer than epoch {} of the checkpoint to resume from", options.epoch,
                            options.resume_record->epoch));
  }
  return options;
}

class Client final : public StorageClient {
 public:
  Client(Platform& platform, StorageClientOptions options)
      : platform_(platform),
        options_(validate_options(std::move(options))),
        acknowledged_position_(
            options_.resume_record && !options_.is_resume_record_provisional ? options_.resume_record->id.position : 0),
        interval_start_(platform.get_clock().get_time()),
        monitor_(platform.create_monitor()),
        writer_(platform, options_),
        jobs_(platform, get_failure_handler()) {}

  ~Client() override {
    writer_.cancel();
    options_.outputs->cancel();
  }

  void acknowledge_checkpoint(std::uint64_t position) override {
    if (position <= acknowledged_position_) return;
    interval_start_ = platform_.get_clock().get_time();
    acknowledged_position_ = position;
    wake_runtime();
  }

  void request_stop() override {
    is_stop_requested_ = true;
    wake_runtime();
  }

  void request_checkpoint(Request request) override { request_ = request; }

  CheckpointCost take_cost() override {
    const Duration snapshot_time(snapshot_nanoseconds_.exchange(0));
    const std::scoped_lock lock(*monitor_);
    const Duration previous_cpu_time = std::exchange(cpu_time_, jobs_.get_cpu_time());
    return {snapshot_time + cpu_time_ - previous_cpu_time};
  }

  Request poll_request() override {
    throw_if_failed();
    if (is_stop_requested_) return Request::checkpoint_and_stop;
    // A checkpoint waits for the repair, so an earlier snapshot would only be older when it is acknowledged.
    if (is_repairing_) return Request::none;
    if (request_ != Request::none) return request_.exchange(Request::none);
    const bool is_due = options_.checkpoint_interval > Duration::zero() &&
                        platform_.get_clock().get_time() - interval_start_.load() >= options_.checkpoint_interval;
    return is_due ? Request::checkpoint : Request::none;
  }

  bool is_stop_requested() override { return is_stop_requested_; }

  void begin_checkpoint(CheckpointId id) override {
    begun_position_ = id.position;
    ++unfinished_checkpoint_count_;
    options_.outputs->begin_checkpoint(id.position);
    shard_writer_ = writer_.create_shard_writer(id.position);
    submit_pending_log();
    submit_job([this, id] { writer_.begin_checkpoint(id); });
  }

  void save_tile(TileKey key, std::string_view bytes) override {
    const Duration start_time = platform_.get_clock().get_time();
    shard_writer_->save_tile(key, bytes);
    // The bound leaves out the time for which the thread was preempted.
    snapshot_nanoseconds_ += std::min<Duration>(platform_.get_clock().get_time() - start_time,
                                                max_snapshot_time_per_byte * std::max(bytes.size(), min_snapshot_bytes))
                                 .count();
  }

  bool reuse_tile(TileKey key) override { return shard_writer_->reuse_tile(key); }

  void finish_checkpoint(std::string metadata) override {
    options_.outputs->mark_checkpoint();
    submit_job(
        [this, shard_writer = std::move(shard_writer_), metadata = std::move(metadata), position = begun_position_] {
          if (writer_.finish_checkpoint(*shard_writer, metadata)) committed_position_ = position;
          --unfinished_checkpoint_count_;
          wake_runtime();
        });
  }

  std::uint64_t get_acknowledged_position() override {
    throw_if_failed();
    return acknowledged_position_;
  }

  void append_log(std::string_view bytes) override {
    while (!bytes.empty()) {
      const std::string_view piece = bytes.substr(0, log_piece_bytes - log_size_ % log_piece_bytes);
      pending_log_ += piece;
      log_size_ += piece.size();
      bytes.remove_prefix(piece.size());
      if (log_size_ % log_piece_bytes == 0) submit_pending_log();
    }
  }

  bool is_log_full() override {
    static_assert(max_nonblocking_log_bytes <= log_block_bytes);
    throw_if_failed();
    return bounded_job_count_ >= max_bounded_job_count;
  }

  void discard_log(std::uint64_t begin, std::uint64_t end) override {
    if (std::exchange(discarded_block_end_, end / log_block_bytes) != end / log_block_bytes)
      submit_job([this, begin, end] { writer_.discard_log(begin, end); });
  }

  bool prepare_final_checkpoint() override {
    if (options_.outputs->try_stop_waiting()) writer_.stop_waiting();
    return options_.has_final_checkpoint;
  }

  bool is_checkpoint_pending() override {
    throw_if_failed();
    return unfinished_checkpoint_count_ != 0 || committed_position_ > acknowledged_position_;
  }

  std::optional<ResumePoint> get_resume_point() override {
    if (!options_.resume_record) return std::nullopt;
    const CommitRecord& record = *options_.resume_record;
    const auto is_later = [&](const CheckpointId& id) { return id.position > record.id.position; };
    return ResumePoint{
        record.id, get_reader().read_metadata(), get_reader().get_manifest().log_gap.block_count == 0,
        !record.id.name.empty() || record.selected_index != 0 || std::ranges::any_of(record.retained, is_later)};
  }

  std::string read_log(std::uint64_t offset, std::size_t size) override { return get_reader().read_log(offset, size); }

  void load_tiles(std::span<const TileKey> keys, const TileDestination& get_destination) override {
    get_reader().load_tiles(keys, get_destination);
  }

  void finish_resume() override {
    if (!options_.resume_record) return;
    Manifest manifest = get_reader().get_manifest();
    writer_.set_reusable_contents(get_reader().take_loaded_contents());
    if (options_.node_index == 0) {
      log_size_ = get_reader().get_log_size();
      pending_log_ = read_log(log_size_ - log_size_ % log_block_bytes, log_size_ % log_block_bytes);
    }
    reader_.reset();
    interval_start_ = platform_.get_clock().get_time();
    // Without this commit, the newest checkpoint would remain that of another branch after the end of the run.
    const bool is_awaited = options_.resume_record->selected_index != 0 || options_.is_resume_record_provisional;
    if (is_awaited) ++unfinished_checkpoint_count_;
    is_repairing_ = true;
    submit_job([this, is_awaited, manifest = std::move(manifest)]() mutable {
      if (writer_.repair_checkpoint(std::move(manifest))) committed_position_ = options_.resume_record->id.position;
      is_repairing_ = false;
      if (is_awaited) --unfinished_checkpoint_count_;
      wake_runtime();
    });
  }

 private:
  CheckpointReader& get_reader() {
    if (!options_.resume_record) throw Error("the run did not resume from a checkpoint");
    if (!reader_) reader_.emplace(platform_, options_);
    return *reader_;
  }

  void submit_pending_log() {
    if (pending_log_.empty()) return;
    auto job = [this, bytes = std::exchange(pending_log_, {})] { writer_.append_log(bytes); };
    if (log_size_ % log_block_bytes == 0) return submit_bounded_job(std::move(job));
    submit_job(std::move(job));
  }

  void submit_job(std::function<void()> job) {
    // After a failure, a checkpoint would miss what the failed job should have saved.
    jobs_.submit_job([this, job = std::move(job)] {
      if (!has_failed_) job();
    });
  }

  void submit_bounded_job(std::function<void()> job) {
    wait_until([this] { return bounded_job_count_ < max_bounded_job_count; });
    update_state([this] { ++bounded_job_count_; });
    submit_job([this, job = std::move(job)] {
      job();
      bool was_full = false;
      update_state([&] { was_full = bounded_job_count_-- == max_bounded_job_count; });
      if (was_full) wake_runtime();
    });
  }

  void update_state(const std::function<void()>& update) {
    const std::scoped_lock lock(*monitor_);
    update();
    monitor_->notify_all();
  }

  void wait_until(const std::function<bool()>& is_ready) {
    std::unique_lock lock(*monitor_);
    monitor_->wait([&] { return has_failed_ || is_ready(); });
    lock.unlock();
    throw_if_failed();
  }

  JobQueue::FailureHandler get_failure_handler() {
    return [this](const std::exception& error) {
      update_state([&] {
        if (!has_failed_) failure_ = error.what();
        has_failed_ = true;
      });
      options_.outputs->set_failure(error);
      wake_runtime();
    };
  }

  void throw_if_failed() const {
    if (has_failed_) throw Error(failure_);
    options_.outputs->throw_if_failed();
  }

  void wake_runtime() const {
    if (options_.wake_runtime) options_.wake_runtime();
  }

  Platform& platform_;
  const StorageClientOptions options_;
  std::atomic<std::uint64_t> acknowledged_position_;
  std::atomic<std::uint64_t> committed_position_ = 0;
  std::atomic<int> unfinished_checkpoint_count_ = 0;
  std::atomic<Duration> interval_start_;
  std::atomic<bool> is_stop_requested_ = false;
  std::atomic<bool> is_repairing_ = false;  ///< On node 0, until all nodes have repaired the resumed checkpoint.
  std::atomic<Request> request_ = Request::none;
  std::atomic<Duration::rep> snapshot_nanoseconds_ = 0;
  std::atomic<bool> has_failed_ = false;
  std::string failure_;  ///< Constant once has_failed_ is set.

  // Used by the issuing thread.
  std::optional<CheckpointReader> reader_;
  std::uint64_t begun_position_ = 0;
  std::uint64_t log_size_ = 0;
  std::optional<std::uint64_t> discarded_block_end_;
  std::string pending_log_;  ///< The end of the log, which the writer does not have yet.

  // Guarded by monitor_.
  std::unique_ptr<Monitor> monitor_;
  std::atomic<std::size_t> bounded_job_count_ = 0;  ///< Also read without the lock.
  Duration cpu_time_{0};

  CheckpointWriter writer_;
  std::shared_ptr<ShardWriter> shard_writer_;  ///< Between begin_checkpoint() and finish_checkpoint().
  JobQueue jobs_;
};

}  // namespace
}  // namespace reprise::storage

namespace reprise {

std::shared_ptr<StorageClient> create_storage_client(Platform& platform, StorageClientOptions options) {
  return std::make_shared<storage::Client>(platform, std::move(options));
}

}  // namespace reprise
