#pragma once

#include <map>
#include <set>

#include "cluster/host.hpp"
#include "simulation/cluster/workload.hpp"

namespace reprise::simulation {

inline constexpr const char* node_directory = "/run";
inline constexpr const char* shared_directory = "/shared/run";

/// Whether `nodes` are a quorum of `membership`, which has `node_count` ids. It does not call the agents' own rule.
bool has_majorities(const cluster::Membership& membership, std::size_t node_count, const std::set<NodeId>& nodes);

/// Observes what crosses the agents' Host interface, and reports every broken promise to the simulation.
class Checker {
 public:
  Checker(Simulation& simulation, const std::vector<Machine*>& machines, std::size_t listed_node_count,
          WorkloadResult expected);

  void observe_program_start(const ProgramConfig& config);
  void observe_commit_request(const std::string& record);
  /// Call it for each status of a coordinator.
  void observe_status(const cluster::RunStatus& status) { statuses_[status.epoch] = status; }
  void observe_acknowledgement(std::uint64_t epoch, std::uint64_t position);
  /// A program of `epoch` has replaced `path` on the shared file system.
  void observe_publication(std::uint64_t epoch, const Path& path);
  void observe_lines(const cluster::OutputLines& lines);
  /// Requires that the run has reported success in `epoch`.
  void check_outputs(std::uint64_t epoch);
  /// The user starts the run from its beginning in empty directories, because it has no checkpoint.
  void observe_fresh_start();
  /// Such a resume must print the line that follows the program's last call again.
  void observe_resume_of_finished_run();
  /// The run has succeeded, has released the copies of its outputs, and continues towards `expected`.
  void observe_extension(WorkloadResult expected);

  /// Whether the fault model allows the loss of this disk now: one copy and a majority of intact nodes must remain.
  [[nodiscard]] bool may_damage_disk(NodeId node) const;
  /// A permanent loss counts against the limit for the rest of the run.
  void observe_disk_damage(NodeId node, bool is_permanent);
  /// The run has removed `node`, so its disk no longer counts against the limit.
  void forget_disk_damage(NodeId node) { damage_times_.erase(node); }
  /// From now on, a majority of the current voters must remain intact.
  void limit_damage_by_voters() { is_damage_limited_by_voters_ = true; }
  /// Requires that the last acknowledged checkpoint has all its copies without the disks of `nodes`.
  void check_copies_without(const std::set<NodeId>& nodes);
  /// Requires that some disk has each file of the last acknowledged checkpoint, and of those that it retains.
  void check_last_copies();
  /// The last one of the newest epoch's coordinator.
  [[nodiscard]] const cluster::RunStatus& get_status() { return statuses_[get_newest_epoch()]; }

  [[nodiscard]] std::uint64_t get_acknowledged_position() const { return acknowledged_position_; }
  [[nodiscard]] std::uint64_t get_newest_epoch() const { return epochs_.empty() ? 0 : epochs_.rbegin()->first; }
  /// Lines that were emitted more than once.
  [[nodiscard]] std::uint64_t get_repeated_line_count() const { return repeated_line_count_; }
  /// Of the newest epoch, or node 0.
  [[nodiscard]] NodeId get_coordinator() const;

 private:
  struct Epoch {
    std::vector<NodeId> active_nodes;
    std::string resume_record;
    std::uint64_t resume_position = 0;
    bool is_provisional = false;  ///< `resume_record` must be committed like a new one.
    Duration start_time{};
    std::set<std::uint32_t> started_ranks;
    std::map<std::uint64_t, std::string> requested_records;  ///< By position.
  };

  /// The nodes that vote according to the last status of `epoch`.
  [[nodiscard]] std::set<NodeId> list_voters(std::uint64_t epoch) const;
  void check_resume_positions();
  /// Returns the files that `reprise collect` would restore from the last checkpoint of `epoch`.
  [[nodiscard]] DiskSnapshot collect_outputs(const Epoch& epoch) const;
  void check_copies(const std::string& record, std::size_t required_count);
  void check_record_copies(const std::string& record, const Epoch& epoch);

  Simulation& simulation_;
  const std::vector<Machine*>& machines_;
  std::size_t listed_node_count_;  ///< Without the machines that have joined.
  WorkloadResult expected_;
  std::map<std::uint64_t, Epoch> epochs_;
  std::map<Path, std::uint64_t> publishing_epochs_;
  std::uint64_t writing_epoch_ = 0;                       ///< The last one that acknowledged a checkpoint of its own.
  std::map<std::uint64_t, cluster::RunStatus> statuses_;  ///< By epoch.
  bool is_damage_limited_by_voters_ = false;
  std::set<NodeId> ignored_disks_;
  std::uint64_t released_epoch_ = 0;  ///< The copies of the outputs up to this epoch have been released.
  std::uint64_t acknowledged_epoch_ = 0;
  std::uint64_t acknowledged_position_ = 0;
  std::uint64_t printed_line_count_ = 0;
  std::uint64_t repeated_line_count_ = 0;
  bool is_directory_shared_ = false;
  OutputLocation output_location_ = OutputLocation::automatic;
  std::map<NodeId, Duration> damage_times_;  ///< Disks whose loss no later checkpoint has made up for yet.
};

}  // namespace reprise::simulation
