#pragma once

#include <functional>
#include <memory>

#include "diagnostics/profiler.hpp"
#include "diagnostics/stream_recorder.hpp"

namespace reprise {

/// Owns what one node collects for `reprise explain`, and saves it.
class DiagnosticsCollector {
 public:
  struct Options {
    StreamDocument header;  ///< The members that describe the node.
    std::size_t window_size = 0;
    std::size_t profile_event_limit = 0;  ///< 0 selects a limit by the node count.
    std::function<void(const std::string& name, const std::string& content)> save_document;  ///< Optional.
  };

  /// Measures a wait of the program until it is destroyed.
  class WaitScope {
   public:
    WaitScope(DiagnosticsCollector& collector, CallSite site);
    WaitScope(const WaitScope&) = delete;
    ~WaitScope();

   private:
    [[nodiscard]] std::int64_t read_clock() const;

    DiagnosticsCollector& collector_;
    SiteId site_;
    bool is_coarse_;
    std::int64_t start_time_;
    std::int64_t start_busy_time_;
  };

  DiagnosticsCollector(const Registry& registry, const NodeLayout& layout, Clock& clock, Options options);

  /// For another engine, with another rank.
  void set_options(Options options);

  StreamRecorder& get_recorder() { return recorder_; }
  /// Null unless the run is profiled.
  Profiler* get_profiler() { return profiler_.get(); }

  /// Saves if the last save is old enough. The interval grows with the age of the run and with its node count.
  void save_periodically(Duration now);
  void save_final_state(RunState state);

 private:
  void save_documents(Duration now, bool includes_profile);

  SiteTable sites_;
  StreamRecorder recorder_;
  Clock& clock_;
  Options options_;
  std::unique_ptr<Profiler> profiler_;
  Duration start_time_;
  Duration next_save_time_{};
  Duration next_profile_time_;
};

}  // namespace reprise
