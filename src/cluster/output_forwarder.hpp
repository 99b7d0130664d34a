#pragma once

#include "cluster/epoch_member.hpp"
#include "cluster/output_tracker.hpp"

namespace reprise::cluster {

/// Passes the standard output of the coordinator's program to the host, each line once.
class OutputForwarder {
 public:
  OutputForwarder(Node& node, EpochMember& member);

  void handle_program_event(const ProgramEvent& event);
  /// Treats an unterminated last line as complete.
  void finish() { tracker_.finish(node_.get_time()); }
  /// Call after every event. Returns the mark at `commit_position`, if there is one and all lines before it are
  /// printed.
  std::optional<OutputPosition> print_until(std::optional<std::uint64_t> commit_position);
  /// Returns whether all complete lines are printed.
  bool flush(bool is_completed);
  void save_line_count();
  /// Whether the program's events must wait for the reader.
  [[nodiscard]] bool is_blocked() const;

 private:
  [[nodiscard]] bool is_printed(std::uint64_t line_count) const;
  void emit_lines(OutputLines output);
  void announce_line_count();
  void print_lines(bool is_urgent);

  Node& node_;
  EpochMember& member_;
  OutputTracker tracker_;
  std::optional<FilteredOutput> filter_;  ///< Applies to the next mark.
  Duration reply_request_time_{0};
  Duration announcement_time_{0};
  std::uint64_t saved_line_count_ = 0;
  std::uint64_t synced_line_count_ = 0;
};

}  // namespace reprise::cluster
