// A file goes from the StagingArea, once it is confirmed, to the OutputWriter's thread, which makes it durable. The
// ReportRelay then tells node 0's OutputPublisher about it.
#include "output/cluster_outputs.hpp"
#include "output/abandoned_catalogs.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <mutex>

#include "checkpoint/checkpoint_participant.hpp"
#include "checkpoint/disk_probe.hpp"
#include "checkpoint/temporary_files.hpp"
#include "files/server_link.hpp"
#include "output/output_publisher.hpp"
#include "output/output_replicator.hpp"
#include "output/output_writer.hpp"
#include "output/report_relay.hpp"
#include "reprise/error.hpp"

namespace reprise::output {
namespace {

using namespace storage;

/// Issuing blocks while a node has this many bytes of confirmed files that are not durable.
constexpr std::uint64_t max_unsaved_bytes = std::uint64_t{256} << 20;
constexpr std::uint64_t min_output_bytes = std::uint64_t{16} << 10;  ///< What a smaller file counts as.
/// Each small chunk of a history costs an fsync. Issuing also blocks while a node has more of them than it has lately
/// saved in this time, within the bounds below.
constexpr Duration max_chunk_backlog = std::chrono::seconds(2);
constexpr std::size_t min_chunk_backlog_count = 256;
constexpr std::size_t max_chunk_backlog_count = 4096;
/// The sizes of unconfirmed files are estimated from the earlier ones. These limit the harm of a wrong estimate.
constexpr std::size_t initial_confirmation_count = 8;
constexpr std::size_t min_confirmation_count = 2;
constexpr std::size_t max_confirmation_count = 32;
constexpr std::uint64_t max_group_bytes = std::uint64_t{4} << 20;
/// After this many bytes of overwriting versions, a node's writer waits until node 0 has handled the superseded copies.
constexpr std::uint64_t max_unacknowledged_bytes = std::uint64_t{8} << 20;

/// Small outputs that were confirmed while the writer was busy. They share their packs, fsyncs and messages.
struct OutputGroup {
  std::vector<StagedOutput> outputs;
  std::uint64_t position = 0;  ///< That of the last confirmation.
  std::uint64_t size = 0;
  std::size_t chunk_count = 0;  ///< The files of the records of histories.
};

class ClusterOutputs final : public OutputService, public CheckpointParticipant {
 public:
  ClusterOutputs(Platform& platform, const StorageClientOptions& options, OutputLocation location,
                 std::uint64_t epoch_token, const std::vector<std::string>& lineage_ids)
      : context_{platform,    options,     location,
                 epoch_token, lineage_ids, [this](const std::exception& error) { set_failure(error); }},
        monitor_(platform.create_monitor()),
        progress_(platform, *options.observer, "saving output files"),
        staging_area_(context_),
        writer_(context_),
        publisher_(options.node_index == 0 ? std::make_unique<OutputPublisher>(context_) : nullptr),
        output_replicator_(publisher_ ? std::make_unique<OutputReplicator>(context_, *publisher_) : nullptr),
        relay_(context_, publisher_.get(), [this] { set_flushed(); }),
        jobs_(platform, context_.handle_failure) {
    jobs_.submit_job(
        [this] { remove_listed_directories(context_.disk, context_.node_directory, context_.options.epoch); });
    if (!publisher_ || !options.resume_record) relay_.start_forwarding();
  }

  ~ClusterOutputs() override { cancel(); }

  std::string create_staging_path(std::uint64_t position, const std::string& final_path) override {
    return call_with_disk_check([&] { return staging_area_.create_staging_path(position, final_path); });
  }

  void stage_output(std::uint64_t position, const std::string& /*staging_path*/,
                    const std::string& /*final_path*/) override {
    call_with_disk_check([&] { staging_area_.stage_output(position); });
  }

  void handle_task_failure(std::uint64_t position) override {
    check_disk();
    staging_area_.handle_task_failure(position);
  }

  void stage_directory_part(std::uint64_t position, const std::string& final_path, const DirectoryPart& part) override {
    call_with_disk_check([&] { staging_area_.stage_directory_part(position, final_path, part); });
  }

  void expect_history_record(std::uint64_t position) override {
    if (publisher_) publisher_->get_histories().expect_record(position);
  }

  void confirm_outputs(std::uint64_t position) override {
    throw_if_failed();
    confirmed_position_ = position;
    std::vector<StagedOutput> outputs = staging_area_.take_outputs(position);
    std::uint64_t byte_count = 0;
    for (const StagedOutput& output : outputs) byte_count += output.size;
    largest_confirmed_bytes_ = std::max(largest_confirmed_bytes_.value_or(0), byte_count);
    if (outputs.empty()) return;
    block_issuing_until([this] {
      return confirmed_bytes_ - saved_bytes_ < max_unsaved_bytes && unsaved_chunk_count_ < max_unsaved_chunk_count_;
    });
    const std::scoped_lock lock(*monitor_);
    for (StagedOutput& output : outputs) {
      if (!open_group_ || open_group_->size >= max_group_bytes) {
        open_group_ = std::make_shared<OutputGroup>();
        jobs_.submit_job([this, group = open_group_] { save_group(group); });
      }
      const std::uint64_t size = std::max(output.size, min_output_bytes);
      const std::size_t chunk_count = output.history_stamp ? output.member_names.size() : 0;
      confirmed_bytes_ += size;
      progress_.add_pending_bytes(size);
      open_group_->size += size;
      open_group_->chunk_count += chunk_count;
      unsaved_chunk_count_ += chunk_count;
      open_group_->position = position;
      open_group_->outputs.push_back(std::move(output));
    }
  }

  std::size_t get_max_confirmation_count() override {
    if (!largest_confirmed_bytes_) return initial_confirmation_count;
    return std::clamp<std::uint64_t>(max_unsaved_bytes / std::max(*largest_confirmed_bytes_, min_output_bytes),
                                     min_confirmation_count, max_confirmation_count);
  }

  void start_flush() override {
    is_flushed_ = false;
    jobs_.submit_job([this] { relay_.start_flush(); });
  }

  bool is_flushed() override {
    throw_if_failed();
    return is_flushed_;
  }

  std::uint64_t count_staged_tasks(std::uint64_t position) override {
    return staging_area_.count_staged_tasks(position);
  }

  bool is_published(std::uint64_t task_count) override try {
    throw_if_failed();
    return !publisher_ || publisher_->is_published(task_count);
  } catch (const Cancelled&) {
    return false;
  }

  Duration take_delivery_cpu_time() override { return publisher_ ? publisher_->take_delivery_cpu_time() : Duration(); }

  void report_program_failure() override { has_program_failed_ = true; }

  void finish_outputs() override {
    try_stop_waiting();
    start_flush();
    block_issuing_until([this] { return is_flushed_.load(); });
    if (!publisher_) return;
    publisher_->complete_histories(confirmed_position_, has_program_failed_);
    publisher_->deliver_final_outputs();
    throw_if_failed();
  }

  void throw_if_failed() const override {
    if (has_failed_) throw Error(failure_);
  }

  bool try_stop_waiting() override {
    if (context_.location == OutputLocation::local) return false;
    writer_.stop_waiting();
    return true;
  }

  void begin_checkpoint(std::uint64_t position) override {
    if (!publisher_) return;
    files::report_checkpoint(position);
    publisher_->get_catalog().begin_checkpoint(position);
  }

  void mark_checkpoint() override {
    const std::scoped_lock lock(*monitor_);
    open_group_.reset();
    checkpoint_bytes_ = confirmed_bytes_;
  }

  bool save_outputs(ReplicatedStore& store) override {
    std::unique_lock lock(*monitor_);
    monitor_->wait([this] { return is_cancelled_ || saved_bytes_ >= checkpoint_bytes_; });
    throw_if_failed();
    if (is_cancelled_) throw Cancelled{};
    const bool is_complete = !is_degraded_;
    lock.unlock();
    relay_.drain_reports(store);
    return is_complete;
  }

  [[nodiscard]] bool needs_collection() const override { return context_.location == OutputLocation::local; }

  void resume_catalog(ReplicatedStore& store, const Manifest& manifest) override {
    publisher_->resume_catalog(store, manifest);
    relay_.start_forwarding();
  }

  void update_packs(std::span<const Pack> packs, bool are_others_intact) override {
    publisher_->get_catalog().update_packs(packs, are_others_intact);
  }

  void invalidate_copies() override { publisher_->get_catalog().invalidate_copies(); }

  void check_outputs(ReplicatedStore& store, std::uint64_t position, ManifestLocation& location) override {
    output_replicator_->check_outputs(store, position, location);
  }

  void replicate_outputs(ReplicatedStore& store, std::uint64_t position) override {
    output_replicator_->replicate_outputs(store, position);
  }

  void compact_catalogs(std::vector<AbandonedCatalog>& catalogs, const std::vector<BranchFork>& forks,
                        ReplicatedStore& store, const PackTable& packs, PackWriter& writer) override {
    output::compact_catalogs(
        catalogs, forks, [&](const Blob& blob) { return store.read_blob(packs, blob); }, writer);
  }

  std::vector<OutputSegment> write_catalog(std::uint64_t position, ReplicatedStore& store, PackReplicator& replicator,
                                           PackWriter& writer) override {
    publisher_->sync_outputs();
    publisher_->release_removed_files();
    publisher_->get_histories().mark_checkpoint(store, position);
    return publisher_->get_catalog().write_segments(position, store, replicator, writer);
  }

  // After a failure nothing is saved or published, since it would lack what the failed job should have saved.
  void cancel() override {
    const std::scoped_lock lock(*monitor_);
    if (std::exchange(is_cancelled_, true)) return;
    monitor_->notify_all();
    writer_.cancel();
    relay_.cancel();
    if (publisher_) publisher_->cancel();
  }

  void set_failure(const std::exception& error) override {
    check_disk();
    std::unique_lock lock(*monitor_);
    if (!has_failed_) failure_ = error.what();
    has_failed_ = true;
    lock.unlock();
    cancel();
    wake_runtime();
  }

 private:
  void check_disk() {
    if (const auto message = storage::find_disk_failure(context_.disk, context_.node_directory))
      context_.options.observer->report_failed_disk(*message);
  }

  template <class Function>
  std::invoke_result_t<Function> call_with_disk_check(const Function& function) {
    try {
      return function();
    } catch (const std::runtime_error&) {
      check_disk();
      throw;
    }
  }

  void save_group(const std::shared_ptr<OutputGroup>& group) {
    std::unique_lock lock(*monitor_);
    if (is_cancelled_) return;
    if (open_group_ == group) open_group_.reset();
    lock.unlock();
    const Duration start_time = context_.platform.get_clock().get_time();
    relay_.add_reports(writer_.save_outputs(group->outputs, group->position));
    progress_.add_finished_bytes(group->size);
    lock.lock();
    saved_bytes_ += group->size;
    unsaved_chunk_count_ -= group->chunk_count;
    if (group->chunk_count != 0) {
      const Duration chunk_time =
          (context_.platform.get_clock().get_time() - start_time) / static_cast<std::int64_t>(group->chunk_count);
      max_unsaved_chunk_count_ =
          std::clamp<std::size_t>(max_chunk_backlog / std::max(chunk_time, Duration(1)), min_chunk_backlog_count,
                                  std::min(2 * max_unsaved_chunk_count_, max_chunk_backlog_count));
    }
    is_degraded_ = writer_.is_degraded();
    monitor_->notify_all();
    lock.unlock();
    if (writer_.get_overwriting_bytes() - acknowledged_bytes_ < max_unacknowledged_bytes) return;
    relay_.wait_for_publisher();
    acknowledged_bytes_ = writer_.get_overwriting_bytes();
  }

  void set_flushed() {
    std::unique_lock lock(*monitor_);
    is_flushed_ = true;
    monitor_->notify_all();
    lock.unlock();
    wake_runtime();
  }

  void block_issuing_until(const std::function<bool()>& is_ready) {
    std::unique_lock lock(*monitor_);
    monitor_->wait([&] { return has_failed_ || is_ready(); });
    lock.unlock();
    throw_if_failed();
  }

  void wake_runtime() const {
    if (context_.options.wake_runtime) context_.options.wake_runtime();
  }

  OutputContext context_;
  std::optional<std::uint64_t> largest_confirmed_bytes_;  ///< Of one confirmation. For the issuing thread.
  std::uint64_t confirmed_position_ = 0;                  ///< For the issuing thread.
  bool has_program_failed_ = false;                       ///< For the issuing thread.
  std::uint64_t acknowledged_bytes_ = 0;  ///< Of OutputWriter::get_overwriting_bytes(). For the thread of jobs_.
  std::atomic<bool> is_flushed_ = true;
  std::atomic<bool> has_failed_ = false;
  std::string failure_;  ///< Constant once has_failed_ is set.

  // Guarded by monitor_. The byte counts are totals since the start.
  std::unique_ptr<Monitor> monitor_;
  std::uint64_t confirmed_bytes_ = 0;
  std::uint64_t checkpoint_bytes_ = 0;
  std::uint64_t saved_bytes_ = 0;
  std::size_t unsaved_chunk_count_ = 0;
  std::size_t max_unsaved_chunk_count_ = min_chunk_backlog_count;
  std::shared_ptr<OutputGroup> open_group_;  ///< Its job has not started, so it can take more outputs.
  bool is_degraded_ = false;
  bool is_cancelled_ = false;

  ProgressMeter progress_;
  StagingArea staging_area_;
  OutputWriter writer_;
  std::unique_ptr<OutputPublisher> publisher_;
  std::unique_ptr<OutputReplicator> output_replicator_;
  ReportRelay relay_;
  JobQueue jobs_;
};

}  // namespace
}  // namespace reprise::output

namespace reprise {

std::shared_ptr<OutputService> create_cluster_output_service(Platform& platform, StorageClientOptions& options,
                                                             OutputLocation location, std::uint64_t epoch_token,
                                                             const std::string& history_id,
                                                             const std::vector<std::string>& command_ids) {
  std::vector lineage_ids{history_id};  // Version 0.4.0 named its directories by that.
  lineage_ids.insert(lineage_ids.end(), command_ids.begin(), command_ids.end());
  auto service = std::make_shared<output::ClusterOutputs>(platform, options, location, epoch_token, lineage_ids);
  options.outputs = service;
  return service;
}

}  // namespace reprise
