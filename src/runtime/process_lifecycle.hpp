#pragma once

#include <memory>
#include <optional>

#include "engine/epoch_runtime.hpp"

namespace reprise {

/// Moves a process between its three states: it fast-forwards to a checkpoint, stands by there without a rank, or
/// executes as a node of an epoch. The Tracer and the Resumer live through all of them.
class ProcessLifecycle {
 public:
  ProcessLifecycle(Stream& stream, const TracerOptions& tracer_options);

  Tracer& get_tracer() { return tracer_; }
  Resumer& get_resumer() { return resumer_; }
  /// Null while the process fast-forwards.
  EpochRuntime* get_epoch() { return epoch_.get(); }

  /// Calls `function` with the epoch, and returns whether it has finished. Otherwise the process fast-forwards, perhaps
  /// because it has been demoted during the call.
  template <class Function>
  bool call_interruptibly(const Function& function) {
    if (!epoch_) return false;
    try {
      epoch_->set_interruptible(true);
      function(*epoch_);
      epoch_->set_interruptible(false);
      return true;
    } catch (const EpochInterruption&) {  // Handled outside the handler, since that blocks for long.
    }
    demote_process();
    return false;
  }

  /// Ends a call of the backend. The front end then matches launches inline, up to the checkpoint of a fast-forward.
  void return_to_program() {
    stream_.resume_program_timer();
    tracer_.predict(resumer_.get_remaining_positions());
  }
  /// Ends a call or a fragment at which an automatic checkpoint may be taken, or tiles may move.
  void pass_candidate() {
    tracer_.record_candidate();
    bool is_handover = false;
    call_interruptibly([&](EpochRuntime& epoch) { is_handover = epoch.pass_candidate(); });
    if (is_handover) [[unlikely]] {
      leave_epoch();
    }
    pass_boundary();
  }
  /// Ends a call that is not a candidate. A fast-forward may end here.
  void pass_boundary() {
    epoch_ ? epoch_->get_executor().make_progress() : continue_fast_forward();
    return_to_program();
  }
  /// Call it at the first register_loop_state(). A follower stays here while a jump gets it near its checkpoint.
  void enter_loop();
  /// Call it at the end of the program. A fast-forward must have reached a final checkpoint.
  void end_fast_forward();
  /// See Backend::abort_run.
  void abort_run(const std::string& message);

 private:
  Tracer::Listener create_tracer_listener();
  void start_epoch();
  void leave_epoch();
  void demote_process();
  void continue_fast_forward();
  void restore_checkpoint();
  /// Blocks until the agent names the next checkpoint, and starts to fast-forward to it.
  void stand_by();

  Stream& stream_;
  Tracer tracer_;
  Resumer resumer_;
  std::unique_ptr<EpochRuntime> epoch_;
  std::uint64_t skipped_boundary_count_ = 0;
};

}  // namespace reprise
