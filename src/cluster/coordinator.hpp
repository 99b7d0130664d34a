#pragma once

#include "cluster/epoch_member.hpp"
#include "cluster/output_tracker.hpp"
#include "cluster/slow_worker_monitor.hpp"

namespace reprise::cluster {

/// The member with rank 0. It commits checkpoints, prints standard output, admits spares and ends the run.
class Coordinator final : public EpochMember {
 public:
  Coordinator(Node& node, EpochStart start);
  ~Coordinator() override;

  void handle_join(NodeId peer, const Join& join) override;
  void handle_tick() override;
  void advance() override;

 private:
  /// A node that has asked to join.
  struct Applicant {
    std::uint64_t incarnation = 0;
    std::uint64_t join_count = 0;  ///< The first EpochState::join_count after its request.
  };

  void handle_program_event(const ProgramEvent& event) override;
  void handle_relay(const Relay& relay) override;
  void handle_lost_child(NodeId child, const std::string& cause, Duration detection_time) override;
  [[nodiscard]] bool is_output_blocked() const override;

  /// Whether the workers and the spares whose `counter` has reached `minimum` are a quorum.
  [[nodiscard]] bool has_quorum(std::uint64_t SubtreeProgress::*counter, std::uint64_t minimum) const;
  void send_start(const std::vector<NodeId>& spares);
  void admit_spares(const SubtreeProgress& milestones);
  [[nodiscard]] bool is_printed(std::uint64_t line_count) const;
  void save_line_count();
  void emit_lines(OutputLines output);
  void print_output(bool is_urgent);
  void drive_store(const SubtreeProgress& milestones);
  void acknowledge_checkpoint();
  void complete_recovery();
  void check_end(const SubtreeState& total);

  Duration start_time_;
  std::map<NodeId, Applicant> pending_joins_;
  OutputTracker output_;
  SlowWorkerMonitor slow_workers_{node_, start_, state_, program_.value()};
  Duration reply_request_time_{0};
  std::uint64_t saved_line_count_ = 0;
  std::string requested_record_;               ///< From the program, until its output mark is known and printed.
  std::optional<Checkpoint> next_checkpoint_;  ///< Being committed to the metadata store.
  Duration restore_time_{0};
  bool is_recovering_;
  std::string storage_status_;
  std::string store_error_;
  std::uint32_t no_quorum_tick_count_ = 0;
  std::optional<std::pair<Outcome, Duration>> relayed_error_;  ///< With the time of its arrival.
};

}  // namespace reprise::cluster
