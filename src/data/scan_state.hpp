// What lets `--check-finite` omit the scan before a task: a view is still finite if it was after its last writer, and
// no write to the field since then could have brought NaN or infinity.
#pragma once

#include <atomic>
#include <cstdint>

namespace reprise {

/// Of one field on one node.
struct FieldScanState {
  /// Increases with each task whose results were not scanned, or were not finite.
  std::atomic<std::uint64_t> version = 1;
  /// Set for ever, before the first fold or write across nodes is issued.
  std::atomic<bool> has_unscanned_operations = false;
};

/// A migration replaces it, with the plan of the view.
struct ViewScanState {
  FieldScanState* field = nullptr;
  std::uint64_t finite_version = 0;  ///< The field's version at the last scan that found the view finite.

  [[nodiscard]] bool is_finite() const { return finite_version == field->version && !field->has_unscanned_operations; }
  void record_write(bool is_known_finite) {
    if (is_known_finite) {
      finite_version = field->version;
    } else {
      ++field->version;
    }
  }
};

}  // namespace reprise
