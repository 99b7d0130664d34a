#pragma once

#include <cstring>
#include <reprise/saved_checkpoint.hpp>
#include <string>
#include <vector>

#include "diagnostics/diagnostics.hpp"
#include "state/state.hpp"

namespace coastal::state {

/// Finds a state in the newest checkpoint of a run directory, although that may lie inside a step.
class SavedRun {
 public:
  /// Throws InputError or reprise::Error.
  explicit SavedRun(const std::string& path);

  template <class T>
  [[nodiscard]] std::vector<T> read_tile(const reprise::SavedField* field, std::size_t tile) const {
    const std::string bytes = checkpoint_.read_tile(*field, tile);
    std::vector<T> values(bytes.size() / sizeof(T));
    if (!values.empty()) std::memcpy(static_cast<void*>(values.data()), bytes.data(), values.size() * sizeof(T));
    return values;
  }

  /// The rows of the current file of the time series that precede `progress.step`.
  [[nodiscard]] std::vector<double> read_series() const;
  [[nodiscard]] std::size_t get_series_column_count() const;

  Progress progress;
  std::size_t tile_count = 0;
  const reprise::SavedField *cells = nullptr, *nodes = nullptr, *patch_corners = nullptr, *flow = nullptr,
                            *masses = nullptr;
  const reprise::SavedField* origins = nullptr;     ///< Null if the cells are in the order of their origins.
  const reprise::SavedField* transports = nullptr;  ///< Null unless `masses` is one step behind.
  const reprise::SavedField* wet_flags = nullptr;   ///< Zero for a tile whose `transports` are stale.

 private:
  void find_state();
  void find_state_of_version_0_2();
  /// The totals of the newest samples, which are still futures, oldest first.
  [[nodiscard]] std::vector<diagnostics::Totals> read_pending_totals() const;
  [[nodiscard]] bool are_totals_of_next_step(const diagnostics::Totals& totals) const;

  reprise::SavedCheckpoint checkpoint_;
  const reprise::SavedField *series_ = nullptr, *next_flow_ = nullptr, *next_masses_ = nullptr;
};

}  // namespace coastal::state
