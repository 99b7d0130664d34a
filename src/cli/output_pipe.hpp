#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "platform/descriptor.hpp"

namespace reprise::cli {

/// Finds the text that the reader of standard output has not passed on when a signal ends it, as in `| tee log`.
class OutputPipe {
 public:
  /// Call before each write to `descriptor`.
  void prepare_write(int descriptor);
  /// Call after `text` has been written to `descriptor`.
  void record_write(int descriptor, std::string_view text);
  [[nodiscard]] static bool has_lost_reader();
  /// Empties the pipe. Returns its content, preceded by the consumed text that a copy of the reader lacks.
  std::string take_unread_text();

 private:
  /// A regular file that the reader writes.
  struct Copy {
    Descriptor file;
    off_t initial_size = 0;
  };

  /// Returns 0 unless `copy` ends with a part of `consumed_text`.
  static std::size_t count_missing_bytes(const Copy& copy, std::string_view consumed_text);

  bool is_inspected_ = false;
  bool has_standard_error_ = false;
  std::vector<Copy> copies_;
  std::string recent_text_;
};

}  // namespace reprise::cli
