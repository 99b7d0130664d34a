#include "cluster/metadata_store_driver.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>

#include "checkpoint/replica_placement.hpp"
#include "cluster/failure_domains.hpp"

namespace reprise::cluster {
namespace {

constexpr std::size_t max_member_count = 5;
constexpr Duration retry_interval = std::chrono::milliseconds(25);
/// If none of this many founders in a row serves a request, etcd cannot start. The last one runs on this node.
constexpr std::size_t max_founder_count = 4;
/// Between further founders, as while the run waits for disk space.
constexpr Duration founder_retry_interval = std::chrono::seconds(1);
constexpr Duration min_overdue_time = std::chrono::seconds(15);
/// How long a run continues without checkpoints, once the store has worked.
constexpr Duration max_outage_time = std::chrono::minutes(5);

/// Long enough to replace a cluster that does not answer.
Duration get_overdue_time(const AgentConfig& config) {
  return std::max(min_overdue_time, 5 * config.failure_timeout / 2);
}

std::size_t get_target_member_count(std::size_t host_count) {
  if (host_count < 3) return 1;
  return host_count < 16 ? 3 : max_member_count;
}

bool is_healthy(const MetadataStoreDriver::Goal& goal, const MetadataStoreMember& member) {
  return std::ranges::count(goal.hosts, Member{member.node, member.incarnation}) != 0 &&
         std::ranges::count(goal.failed_members, member.name) == 0;
}

bool has_healthy_majority(const MetadataStoreDriver::Goal& goal, const MetadataStoreConfig& metadata_store) {
  int balance = 0;
  for (const MetadataStoreMember& member : metadata_store.members) {
    if (member.is_voter) balance += is_healthy(goal, member) ? 1 : -1;
  }
  return balance > 0;
}

void record_change(const MetadataStoreDriver::Goal& goal, MetadataStoreConfig& metadata_store) {
  metadata_store.epoch = goal.claim.epoch;
  ++metadata_store.version;
}

}  // namespace

MetadataStoreDriver::MetadataStoreDriver(Platform& platform, const AgentConfig& config, Host& host,
                                         std::function<void()> wake)
    : platform_(platform),
      config_(config),
      host_(host),
      wake_(std::move(wake)),
      monitor_(platform.create_monitor()),
      outage_timeout_(2 * config.failure_timeout) {}

MetadataStoreDriver::~MetadataStoreDriver() {
  const std::scoped_lock lock(*monitor_);
  is_closing_ = true;
  monitor_->notify_all();
}

void MetadataStoreDriver::set_goal(const Goal& goal, const MetadataStoreConfig& metadata_store) {
  if (!thread_) thread_ = platform_.start_thread([this] { run_reconciliation_loop(); });
  const std::scoped_lock lock(*monitor_);
  if (goal_ == goal) return;
  if (!goal_ || goal_->claim != goal.claim) result_ = {std::nullopt, metadata_store, ""};
  goal_ = goal;
  ++goal_version_;
  monitor_->notify_all();
}

void MetadataStoreDriver::clear_goal() {
  const std::scoped_lock lock(*monitor_);
  goal_.reset();
  result_ = {};
  ++goal_version_;
}

MetadataStoreDriver::Result MetadataStoreDriver::get_result() {
  const std::scoped_lock lock(*monitor_);
  return result_;
}

void MetadataStoreDriver::run_reconciliation_loop() {
  Clock& clock = platform_.get_clock();
  std::unique_lock lock(*monitor_);
  MetadataStore::Claim previous_claim;
  while (true) {
    monitor_->wait([&] { return is_closing_ || goal_; });
    if (is_closing_) return;
    const Goal goal = *goal_;
    const std::uint64_t version = goal_version_;
    Result result = result_;
    lock.unlock();

    const Duration start_time = clock.get_time();
    if (std::exchange(previous_claim, goal.claim) != goal.claim) {
      success_time_ = learner_start_time_ = start_time;
      founder_count_ = 0;
    }
    bool is_reached = false;
    try {
      is_reached = advance(goal, result);
    } catch (const MetadataStoreError& error) {
      last_error_ = error.what();
      // A pause of this process is no outage of the store.
      const Duration duration = std::min(clock.get_time() - start_time, min_overdue_time / 2) + retry_interval;
      outage_time_ += duration;
      refusal_time_ =
          dynamic_cast<const MetadataStoreRefusal*>(&error) != nullptr ? refusal_time_ + duration : Duration::zero();
    }
    classify_outage(result);

    lock.lock();
    if (goal_ && goal_->claim == goal.claim) result_ = std::move(result);
    wake_();
    monitor_->wait_for(is_reached ? config_.failure_timeout : retry_interval,
                       [&] { return is_closing_ || goal_version_ != version; });
    if (is_reached) success_time_ = clock.get_time();
  }
}

void MetadataStoreDriver::classify_outage(Result& result) const {
  const bool cannot_start = !has_succeeded_ && founder_count_ > max_founder_count;
  result.is_unusable = cannot_start || refusal_time_ > config_.failure_timeout ||
                       outage_time_ > std::max(max_outage_time, 8 * config_.failure_timeout);
  result.is_overdue = result.is_unusable || outage_time_ > get_overdue_time(config_);
  result.error = result.is_unusable || outage_time_ > config_.failure_timeout ? last_error_ : "";
}

bool MetadataStoreDriver::advance(const Goal& goal, Result& result) {
  if (std::exchange(config_.added_nodes, goal.added_nodes) != goal.added_nodes) metadata_store_.reset();
  const bool is_managing = !goal.hosts.empty() && !config_.is_metadata_store_external;
  const bool is_timed_out = platform_.get_clock().get_time() - success_time_ > outage_timeout_;
  if (is_managing && (is_timed_out || !has_healthy_majority(goal, result.config))) {
    if (founder_count_ <= max_founder_count ||
        platform_.get_clock().get_time() - success_time_ > founder_retry_interval)
      found_cluster(goal, result, is_timed_out);
    return false;
  }

  connect(goal, result.config);
  result.contents = metadata_store_->claim_epoch(goal.claim);
  has_succeeded_ = true;
  const bool is_claimed = result.contents->claim == goal.claim;
  const bool needs_commit = is_claimed && !goal.record.empty() && result.contents->record != goal.record;
  if (needs_commit && metadata_store_->commit_record(*result.contents, goal.record))
    result.contents->record = goal.record;
  // Not before the commit: a leader whose link drops large packets still answers the small requests.
  success_time_ = platform_.get_clock().get_time();
  founder_count_ = 0;
  outage_time_ = refusal_time_ = {};
  if (!is_claimed) return true;
  return !needs_commit && (!is_managing || repair_membership(goal, result.config));
}

// A new cluster loses nothing: a quorum of agents holds the promise for this epoch and every acknowledged record.
void MetadataStoreDriver::found_cluster(const Goal& goal, Result& result, bool is_timed_out) {
  if (is_timed_out) outage_timeout_ = std::min(2 * outage_timeout_, 16 * config_.failure_timeout);
  for (const MetadataStoreMember& member : result.config.members) {
    if (is_timed_out || !is_healthy(goal, member)) ++failure_counts_[member.node];
  }
  result.config.members.clear();
  result.contents.reset();
  // A short failure timeout may expire before a healthy founder serves.
  if (!is_timed_out || outage_time_ > min_overdue_time) ++founder_count_;
  const auto self = std::ranges::find(goal.hosts, config_.id, &Member::node);
  const bool is_last_attempt =
      founder_count_ % max_founder_count == 0 && founder_count_ > 0 && self != goal.hosts.end();
  add_member(goal, result.config, is_last_attempt ? *self : choose_host(goal, result.config), true);
  success_time_ = platform_.get_clock().get_time();
}

void MetadataStoreDriver::connect(const Goal& goal, const MetadataStoreConfig& metadata_store) {
  std::pair<std::string, std::vector<NodeId>> key(goal.run_id, {});
  for (const MetadataStoreMember& member : metadata_store.members) {
    if (member.is_voter && (goal.hosts.empty() || is_healthy(goal, member))) key.second.push_back(member.node);
  }
  if (!metadata_store_ || key != connection_key_) metadata_store_ = host_.connect_metadata_store(key.first, key.second);
  connection_key_ = std::move(key);
}

/// Makes at most one change. Returns whether the membership is complete.
bool MetadataStoreDriver::repair_membership(const Goal& goal, MetadataStoreConfig& metadata_store) {
  const auto listed_members = metadata_store_->list_members();
  const auto is_listed = [&](const MetadataStoreMember& member) {
    return std::ranges::any_of(listed_members, [&](const MetadataStore::MemberInfo& listed) {
      return listed.node == member.node && (listed.name.empty() || listed.name == member.name);
    });
  };
  if (std::ranges::none_of(metadata_store.members, is_listed))
    throw MetadataStoreError("a member of a previous etcd cluster answered");
  if (std::erase_if(metadata_store.members, std::not_fn(is_listed)) != 0) {
    record_change(goal, metadata_store);
    return false;
  }

  const Duration now = platform_.get_clock().get_time();
  for (const auto& listed : listed_members) {
    const auto member = std::ranges::find(metadata_store.members, listed.node, &MetadataStoreMember::node);
    if (member == metadata_store.members.end() || !is_healthy(goal, *member) ||
        (listed.is_learner && now - learner_start_time_ > outage_timeout_)) {
      metadata_store_->remove_member(listed.id);
      ++failure_counts_[listed.node];
      return false;
    }
  }
  for (const auto& listed : listed_members) {
    const auto member = std::ranges::find(metadata_store.members, listed.node, &MetadataStoreMember::node);
    if (member->is_voter) continue;
    if (!listed.is_learner || (!listed.name.empty() && metadata_store_->promote_member(listed.id))) {
      member->is_voter = true;
      record_change(goal, metadata_store);
    }
    return false;
  }

  if (metadata_store.members.size() >= get_target_member_count(goal.hosts.size())) return true;
  const Member host = choose_host(goal, metadata_store);
  metadata_store_->add_learner(host.node);
  learner_start_time_ = now;
  add_member(goal, metadata_store, host, false);
  return false;
}

Member MetadataStoreDriver::choose_host(const Goal& goal, const MetadataStoreConfig& metadata_store) const {
  std::vector<StoragePeer> peers = config_.list_storage_peers();
  set_failure_domains(goal.failure_domains, peers);
  std::vector<StoragePeer> members;
  for (const MetadataStoreMember& member : metadata_store.members) members.push_back(peers.at(member.node));
  return std::ranges::min(goal.hosts, {}, [&](const Member& host) {
    const auto failures = failure_counts_.find(host.node);
    std::vector<StoragePeer> next_members = members;
    next_members.push_back(peers.at(host.node));
    return std::tuple(std::ranges::count(members, host.node, &StoragePeer::id),
                      failures == failure_counts_.end() ? 0 : failures->second,
                      storage::measure_correlated_loss(next_members));
  });
}

void MetadataStoreDriver::add_member(const Goal& goal, MetadataStoreConfig& metadata_store, const Member& host,
                                     bool is_founder) {
  record_change(goal, metadata_store);
  metadata_store.members.push_back({host.node, host.incarnation,
                                    fmt::format("node{}-{}-{}", host.node, goal.claim.token, metadata_store.version),
                                    is_founder, is_founder});
}

}  // namespace reprise::cluster
