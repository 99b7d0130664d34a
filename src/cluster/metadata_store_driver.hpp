#pragma once

#include <functional>
#include <map>
#include <memory>

#include "cluster/host.hpp"
#include "platform/platform.hpp"

namespace reprise::cluster {

/// Runs the blocking requests to the metadata store on a background thread. It keeps working towards the last goal.
class MetadataStoreDriver {
 public:
  struct Goal {
    std::string run_id;
    MetadataStore::Claim claim;
    std::string record;  ///< To commit under `claim`, unless it is empty.
    /// The agents that may host a member, in order of preference. If empty, the membership is left as it is.
    std::vector<Member> hosts;
    std::vector<std::string> failed_members;
    FailureDomains failure_domains{};
    std::vector<Address> added_nodes{};  ///< See AgentConfig.
    bool operator==(const Goal&) const = default;
  };
  struct Result {
    std::optional<MetadataStore::Contents> contents;  ///< After the last attempt to claim the epoch.
    MetadataStoreConfig config;
    std::string error;         ///< Set while the store has been unavailable for a failure timeout.
    bool is_overdue = false;   ///< A run that is starting or stopping should not wait for the store any longer.
    bool is_unusable = false;  ///< No run should.
  };

  /// `wake` is called whenever the result may have changed.
  MetadataStoreDriver(Platform& platform, const AgentConfig& config, Host& host, std::function<void()> wake);
  ~MetadataStoreDriver();

  /// `metadata_store` is the membership to start from. It is ignored while `goal.claim` is unchanged.
  void set_goal(const Goal& goal, const MetadataStoreConfig& metadata_store);
  void clear_goal();
  Result get_result();

 private:
  void run_reconciliation_loop();
  /// Returns whether the goal is reached.
  bool advance(const Goal& goal, Result& result);
  void found_cluster(const Goal& goal, Result& result, bool is_timed_out);
  void classify_outage(Result& result) const;
  bool repair_membership(const Goal& goal, MetadataStoreConfig& metadata_store);
  /// Of the hosts without a member on which members have failed least often, the first with which a correlated loss
  /// takes the fewest members.
  [[nodiscard]] Member choose_host(const Goal& goal, const MetadataStoreConfig& metadata_store) const;
  void add_member(const Goal& goal, MetadataStoreConfig& metadata_store, const Member& host, bool is_founder);
  void connect(const Goal& goal, const MetadataStoreConfig& metadata_store);

  Platform& platform_;
  AgentConfig config_;  ///< A copy, whose `added_nodes` the background thread takes from the goal.
  Host& host_;
  std::function<void()> wake_;

  std::unique_ptr<Monitor> monitor_;
  std::optional<Goal> goal_;
  std::uint64_t goal_version_ = 0;
  Result result_;
  bool is_closing_ = false;

  // Used by the background thread only.
  std::unique_ptr<MetadataStore> metadata_store_;
  std::pair<std::string, std::vector<NodeId>> connection_key_;
  Duration success_time_{0};
  Duration learner_start_time_{0};
  Duration outage_timeout_;
  std::map<NodeId, std::uint32_t> failure_counts_;
  bool has_succeeded_ = false;
  // Since the store was last up to date.
  std::size_t founder_count_ = 0;
  Duration outage_time_{0};  ///< Without the time in which there was no goal.
  std::string last_error_;
  Duration refusal_time_{0};  ///< The end of the outage in which every error was a MetadataStoreRefusal.

  std::unique_ptr<Thread> thread_;
};

}  // namespace reprise::cluster
