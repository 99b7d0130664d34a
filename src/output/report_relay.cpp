#include "output/report_relay.hpp"

#include <mutex>

#include "checkpoint/report_tree.hpp"
#include "output/output_publisher.hpp"

namespace reprise::output {
namespace {

using namespace storage;

constexpr const char* report_topic = "outputs";
constexpr const char* flushed_topic = "outputs-flushed";
constexpr const char* acknowledged_topic = "outputs-acknowledged";
constexpr std::size_t max_queued_report_count = 4096;
/// A record of a history has many files, and a checkpoint waits for the queue.
constexpr std::size_t record_report_weight = 16;
constexpr Duration coalescing_delay = std::chrono::milliseconds(200);

}  // namespace

ReportRelay::ReportRelay(OutputContext& context, OutputPublisher* publisher, std::function<void()> on_flushed)
    : context_(context),
      publisher_(publisher),
      on_flushed_(std::move(on_flushed)),
      children_(list_report_children(context.options.node_index, context.options.members.size())),
      store_(context.platform, context.options),
      monitor_(context.platform.create_monitor()),
      forwarding_thread_(context.platform, context.handle_failure) {
  if (children_.empty()) return;
  receiving_store_.emplace(context.platform, context.options);
  receiving_thread_.emplace(context.platform, context.handle_failure).submit_job([this] {
    while (true) handle_message(decode<Message>(receiving_store_->receive_message(report_topic)));
  });
}

void ReportRelay::start_forwarding() {
  forwarding_thread_.submit_job([this] {
    while (true) forward_reports();
  });
}

void ReportRelay::add_reports(std::vector<OutputReport> reports) {
  handle_message({Message::Kind::reports, std::move(reports)});
}

void ReportRelay::wait_for_publisher() {
  const std::scoped_lock lock(*monitor_);
  awaited_count_ = added_count_;
  monitor_->notify_all();
  wait_until([this] { return acknowledged_count_ >= awaited_count_; });
}

void ReportRelay::start_flush() { handle_message({Message::Kind::flush}); }

void ReportRelay::handle_message(Message message) {
  const std::scoped_lock lock(*monitor_);
  wait_until([this] { return queued_weight_ < max_queued_report_count; });
  for (const OutputReport& report : message.reports)
    queued_weight_ += report.record.history_stamp.empty() ? 1 : record_report_weight;
  added_count_ += message.reports.size();
  std::ranges::move(message.reports, std::back_inserter(reports_));
  if (message.kind == Message::Kind::flush) ++flush_count_;
  if (message.kind == Message::Kind::drain) is_draining_ = true;
  if (message.waiting_node_index != 0) waiting_children_.push_back(message.waiting_node_index);
  monitor_->notify_all();
}

void ReportRelay::drain_reports(ReplicatedStore& store) {
  // This message follows those of the children in the queue.
  if (!children_.empty()) {
    store.post_message(context_.options.node_index, report_topic, encode(Message{Message::Kind::drain}));
  }
  const std::scoped_lock lock(*monitor_);
  wait_until([this] { return is_draining_ || children_.empty(); });
  wait_until([this, count = added_count_] { return forwarded_count_ >= count; });
  is_draining_ = false;
}

void ReportRelay::forward_reports() {
  std::unique_lock lock(*monitor_);
  const auto is_flush_due = [this] { return flush_count_ > children_.size(); };
  const auto is_awaited = [this] { return awaited_count_ > acknowledged_count_ || !waiting_children_.empty(); };
  wait_until([&] { return !reports_.empty() || is_flush_due() || is_awaited(); });
  if (!children_.empty() && publisher_ == nullptr) {
    monitor_->wait_for(coalescing_delay,
                       [&] { return is_draining_ || is_flush_due() || is_awaited() || is_cancelled_; });
  }
  Message message{is_flush_due() ? Message::Kind::flush : Message::Kind::reports, std::exchange(reports_, {})};
  queued_weight_ = 0;
  if (is_flush_due()) flush_count_ = 0;
  const bool needs_acknowledgement = is_awaited();
  if (needs_acknowledgement) message.waiting_node_index = context_.options.node_index;
  const std::vector<std::uint32_t> waiting_children = std::exchange(waiting_children_, {});
  const std::uint64_t count = added_count_;
  lock.unlock();

  if (publisher_ != nullptr) {
    publisher_->add_reports(store_, std::move(message.reports));
  } else {
    store_.post_message(get_report_parent(context_.options.node_index), report_topic, encode(message));
  }
  lock.lock();
  forwarded_count_ = count;
  monitor_->notify_all();
  lock.unlock();
  if (needs_acknowledgement) {
    relay_downward(acknowledged_topic, waiting_children);
    const std::scoped_lock acknowledgement_lock(*monitor_);
    acknowledged_count_ = count;
    monitor_->notify_all();
  }
  if (message.kind == Message::Kind::flush) complete_flush();
}

void ReportRelay::relay_downward(const char* topic, std::span<const std::uint32_t> children) {
  if (publisher_ == nullptr) store_.receive_message(topic);
  for (const std::uint32_t child : children) store_.post_message(child, topic, {});
}

void ReportRelay::complete_flush() {
  if (publisher_ != nullptr) publisher_->flush_outputs();
  relay_downward(flushed_topic, children_);
  on_flushed_();
}

void ReportRelay::wait_until(const std::function<bool()>& is_ready) {
  monitor_->wait([&] { return is_cancelled_ || is_ready(); });
  if (is_cancelled_) throw Cancelled{};
}

void ReportRelay::cancel() {
  store_.cancel();
  if (receiving_store_) receiving_store_->cancel();
  const std::scoped_lock lock(*monitor_);
  is_cancelled_ = true;
  monitor_->notify_all();
}

}  // namespace reprise::output
