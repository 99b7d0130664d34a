#pragma once

#include <optional>

#include "balancing/load_report.hpp"

namespace reprise {

/// Predicts a machine's slowness over the next few seconds, as the product of two factors. That of its processor lasts
/// for minutes, and only tasks reveal it. That of its steal time changes within seconds, and is measured without tasks
/// too, so an emptied machine gets tiles again once its host is less busy.
class SpeedHistory {
 public:
  /// `task_slowness` includes the steal time. It is missing if no task of the window told the node's speed.
  void add_window(const NodeTotals& totals, std::optional<double> task_slowness);
  /// Corrects all earlier values of `task_slowness` by `factor`.
  void scale_slowness(double factor) { processor_slowness_ *= factor; }
  [[nodiscard]] double predict_slowness() const;

 private:
  /// Sums that decay exponentially.
  struct StealTimes {
    double stolen_seconds = 0;
    double running_seconds = 0;

    void add_times(const StealTimes& times, double retention);
    [[nodiscard]] double get_ratio() const;
  };

  double processor_slowness_ = 1;
  double timed_seconds_ = 0;  ///< The weight of `processor_slowness_`.
  StealTimes recent_steal_;
  StealTimes lasting_steal_;
};

}  // namespace reprise
