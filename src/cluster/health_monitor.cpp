#include "cluster/health_monitor.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/culprits.hpp"
#include "cluster/node.hpp"

namespace reprise::cluster {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t link_partner_count = 3;
constexpr int round_trips_per_test = 12;
constexpr Duration link_test_timeout = 900ms;
constexpr Duration link_test_interval = 400ms;
constexpr Duration link_request_duration = 3s;
/// A link is slow for at least this long, and for the failure timeout, before it counts.
constexpr Duration min_slow_link_duration = 6s;
/// Tests that have led to no decision after this multiple of that time pause, since they add to the link's load.
constexpr int max_link_test_duration_factor = 5;
constexpr Duration link_test_pause = 30s;
/// A link that carries this much is busy, and its queues say nothing about its health.
constexpr double busy_link_bytes_per_second = 10e6;
/// A machine that retransmits this many segments in an interval may lose packets. Their share is no measure, since
/// the kernel's total includes the loopback and tunnels.
constexpr std::uint64_t min_retransmission_count = 8;
constexpr Duration retransmission_interval = 1s;

constexpr Duration fast_write_duration = 500ms;

constexpr Duration thread_scan_interval = 2s;
constexpr std::size_t max_program_failure_count = 3;
constexpr Duration suspension_period = 2min;

}  // namespace

void HealthMonitor::request_link_tests() { request_end_time_ = node_.get_time() + link_request_duration; }

// The partners lie far apart in the host list, so that few share a rack with this node or with each other.
std::vector<NodeId> HealthMonitor::choose_partners(const std::vector<Member>& active_nodes,
                                                   const EpochState& state) const {
  const AgentConfig& config = node_.config;
  std::set<std::string_view> hosts{config.get_node(config.id).host};
  std::vector<NodeId> candidates;
  const auto add_candidate = [&](const Member& member) {
    if (!state.history.degraded_nodes.contains(member.node) && hosts.insert(config.get_node(member.node).host).second)
      candidates.push_back(member.node);
  };
  std::ranges::for_each(active_nodes, add_candidate);
  for (const Member& spare : state.spares) {
    if (candidates.size() < link_partner_count) add_candidate(spare);
  }
  if (candidates.size() < 2) return {};
  if (candidates.size() <= link_partner_count) return candidates;
  std::ranges::sort(candidates);
  const std::size_t own_index = std::ranges::lower_bound(candidates, config.id) - candidates.begin();
  std::vector<NodeId> partners;
  for (std::size_t count = 1; count <= link_partner_count; ++count)
    partners.push_back(
        candidates[(own_index + count * candidates.size() / (link_partner_count + 1)) % candidates.size()]);
  return partners;
}

bool HealthMonitor::has_passed_link_test(const Exclusion& exclusion) const {
  return exclusion.cut_peer ? reached_peer_ == exclusion.cut_peer : link_history_.has_recovered();
}

void HealthMonitor::check_link(const std::vector<NodeId>& partners, const Exclusion* exclusion) {
  const Duration now = node_.get_time();
  link_history_.set_partners(partners, now);
  if (const auto result = link_tester_ ? link_tester_->take_result() : std::nullopt) {
    const double traffic_rate = static_cast<double>(node_.host.read_link_traffic() - traffic_bytes_) /
                                to_seconds(std::max<Duration>(now - traffic_time_, 1ms));
    reached_peer_ = result->is_complete ? std::optional(result->peer) : std::nullopt;
    // A queue delays every echo, and a loss only some.
    const bool is_lossy = now < loss_end_time_ && result->shortest_echo < slow_test_duration / round_trips_per_test;
    const bool may_be_queued =
        result->duration >= slow_test_duration / 2 && traffic_rate >= busy_link_bytes_per_second && !is_lossy;
    link_history_.add_result(may_be_queued ? LinkTester::Result{result->peer} : *result, now);
  }
  const Duration min_duration = std::max(min_slow_link_duration, node_.config.failure_timeout);
  link_history_.fill_report(node_.config.id, min_duration, report_);

  const bool needs_pass = exclusion != nullptr && !partners.empty() && !has_passed_link_test(*exclusion);
  if (needs_pass) report_.symptoms.push_back({node_.config.id, exclusion->kind});
  const bool is_test_needed = exclusion != nullptr
                                  ? needs_pass && node_.get_run_time() >= exclusion->end_run_time
                                  : !partners.empty() && (now < request_end_time_ || link_history_.has_slow_tests());
  if (link_tester_ && now - test_start_time_ > max_link_test_duration_factor * min_duration) {
    if (link_history_.has_slow_tests() || needs_pass) next_test_time_ = now + link_test_pause;
    link_tester_.reset();
  }
  if (link_tester_ && link_tester_->is_busy()) return;
  if (!is_test_needed) link_tester_.reset();
  if (!is_test_needed || now < next_test_time_) return;
  if (!link_tester_) {
    link_tester_ = std::make_unique<LinkTester>(node_.platform, node_.credentials);
    test_start_time_ = now;
  }
  const NodeId partner = link_history_.choose_partner().value();
  const bool is_cut = exclusion != nullptr && exclusion->cut_peer;
  link_tester_->start_test(partner, node_.config.get_address(partner, Service::agent),
                           is_cut ? 0 : round_trips_per_test,
                           is_cut ? get_reachability_timeout(node_.config) : link_test_timeout);
  next_test_time_ = now + link_test_interval;
  traffic_bytes_ = node_.host.read_link_traffic();
  traffic_time_ = now;
}

// Heartbeats are few, so half a minute may pass before a loss of 10% delays one.
void HealthMonitor::check_retransmissions() {
  const Duration now = node_.get_time();
  if (now < next_count_time_) return;
  next_count_time_ = now + retransmission_interval;
  const std::uint64_t count = node_.host.read_retransmission_count();
  if (count - std::exchange(retransmission_count_, count).value_or(count) < min_retransmission_count) return;
  loss_end_time_ = now + link_request_duration;
  request_link_tests();
}

void HealthMonitor::check_disk(bool is_test_needed) {
  if (node_.storage_server->is_disk_slow()) report_.slow_disk_nodes.push_back(node_.config.id);
  const StateFile::WriteTimes times = node_.state_file.get_write_times();
  if (is_test_needed && times.idle_time >= slow_write_duration) node_.state_file.repeat_write();
  const Duration duration = std::max(times.last, times.pending);
  if (duration < fast_write_duration) return;
  Symptom& symptom = report_.symptoms.emplace_back(Symptom{node_.config.id, Degradation::slow_disk, "", duration});
  if (times.last < slow_write_duration) return;
  // One slow write may be a single stall.
  if (is_test_needed) node_.state_file.repeat_write();
  if (std::max(times.previous, times.pending) < slow_write_duration) return;
  symptom.description = "its disk is slow, and takes seconds to save a commit record";
  symptom.duration = times.last + std::max(times.previous, times.pending);
}

void HealthMonitor::check_threads(bool is_test_needed) {
  if (!is_test_needed) {
    blocked_thread_.reset();
  } else if (node_.get_time() >= next_scan_time_) {
    next_scan_time_ = node_.get_time() + thread_scan_interval;
    blocked_thread_ = node_.host.find_blocked_thread();
  }
  if (!blocked_thread_ || blocked_thread_->duration < thread_scan_interval) return;
  const Duration timeout = get_file_system_timeout(node_.config);
  report_.symptoms.push_back({node_.config.id, Degradation::blocked_thread, "", blocked_thread_->duration});
  if (blocked_thread_->duration < timeout) return;
  report_.symptoms.back().description =
      fmt::format("its process {} has waited over {} s for a file system", blocked_thread_->process_name, timeout / 1s);
}

void HealthMonitor::add_program_failure(const Failure& failure, std::uint64_t task_count) {
  const Duration now = node_.get_time();
  std::erase_if(program_failures_, [&](const ProgramFailureRecord& record) {
    return record.kind != failure.kind ||
           (failure.kind == Failure::Kind::program_suspended ? now - record.time > suspension_period
                                                             : record.task_count != task_count);
  });
  program_failures_.push_back({now, task_count, failure.kind});
  std::erase_if(report_.symptoms, [](const Symptom& symptom) { return symptom.kind == Degradation::failing_program; });
  check_program();
}

void HealthMonitor::check_program() {
  if (program_failures_.empty()) return;
  const ProgramFailureRecord& first = program_failures_.front();
  Symptom& symptom = report_.symptoms.emplace_back(Symptom{node_.config.id, Degradation::failing_program});
  if (program_failures_.size() < max_program_failure_count) return;
  symptom.description = first.kind == Failure::Kind::program_suspended
                            ? "its program is suspended repeatedly"
                            : "its program is killed repeatedly (out of memory?)";
  symptom.duration = node_.get_time() - first.time;
}

void HealthMonitor::handle_tick(const std::vector<Member>& active_nodes, const EpochState& state,
                                const HealthRequest& request) {
  report_ = {};
  reachability_testers_.clear();
  unreachable_nodes_.clear();
  const auto entry = state.history.degraded_nodes.find(node_.config.id);
  const Exclusion* exclusion = entry != state.history.degraded_nodes.end() ? &entry->second : nullptr;
  const bool is_trial_due = exclusion != nullptr && node_.get_run_time() >= exclusion->end_run_time;
  check_threads(state.is_stopping || (!node_.config.is_local && (request.is_run_stalled || is_trial_due)));
  // The nodes of one machine share its link, its disk and its memory.
  if (node_.config.is_local) return;

  std::erase_if(program_failures_, [&](const ProgramFailureRecord& record) {
    return exclusion != nullptr || (record.kind == Failure::Kind::program_suspended
                                        ? node_.get_time() - record.time > suspension_period
                                        : record.task_count < state.history.acknowledged_task_count);
  });
  check_program();
  check_retransmissions();
  if (request.should_test_links) request_link_tests();
  check_disk(request.is_checkpoint_late);
  if (exclusion == nullptr) reached_peer_.reset();
  if (exclusion != nullptr && exclusion->cut_peer &&
      std::ranges::count(active_nodes, *exclusion->cut_peer, &Member::node) != 0) {
    check_link({*exclusion->cut_peer}, exclusion);
  } else if (exclusion != nullptr && exclusion->kind == Degradation::slow_link) {
    check_link(choose_partners(active_nodes, state), exclusion);
  } else if (request_end_time_) {
    check_link(choose_partners(active_nodes, state), nullptr);
    if (!link_tester_ && report_.symptoms.empty() && report_.fast_link_nodes.empty() &&
        node_.get_time() > *request_end_time_)
      request_end_time_.reset();
  } else {
    link_tester_.reset();
  }
}

void HealthMonitor::test_reachability(const std::vector<NodeId>& nodes) {
  for (const NodeId peer : nodes) {
    if (peer == node_.config.id || peer >= node_.config.get_node_count() || reachability_testers_.contains(peer))
      continue;
    const auto& tester = reachability_testers_[peer] = std::make_unique<LinkTester>(node_.platform, node_.credentials);
    tester->start_test(peer, node_.config.get_address(peer, Service::agent), 0, get_reachability_timeout(node_.config));
  }
}

std::vector<NodeId> HealthMonitor::list_unreachable_nodes() {
  for (const auto& [peer, tester] : reachability_testers_) {
    const auto result = tester->take_result();
    if (result && !result->is_complete) unreachable_nodes_.push_back(peer);
  }
  return unreachable_nodes_;
}

}  // namespace reprise::cluster
