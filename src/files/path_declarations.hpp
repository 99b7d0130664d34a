// The output files and inputs that the iterations of a loop declare. A jump over those iterations repeats them.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

namespace reprise::files {

struct PathDeclaration {
  /// The values are part of the checkpoint format.
  enum class Kind : std::uint8_t { output_file, output_store, input_file, predicated_output_file, history };

  Kind kind = Kind::output_file;
  std::string path;               ///< As the program has spelled it.
  std::uint64_t point_count = 0;  ///< Of an index launch, or 0.
  std::uint64_t position = 0;
  bool operator==(const PathDeclaration&) const = default;
};

/// Sorted by position. Absent for a loop mark of Reprise 0.4.0 or earlier, and for those that follow it.
using SkippedDeclarations = std::optional<std::vector<PathDeclaration>>;

/// Keeps the last declaration of each output and the first of each input, up to each of the last two loop marks.
class LoopDeclarations {
 public:
  void add_declaration(const PathDeclaration& declaration);
  /// Call this at each loop mark.
  void add_mark();
  /// Makes a checkpoint's mark, which has `declarations`, both of the last two.
  void adopt_mark(const SkippedDeclarations& declarations);
  /// Those before the last mark but one, to which a resume jumps.
  [[nodiscard]] SkippedDeclarations list_skipped_declarations() const;
  /// An upper bound of their size in a checkpoint, after two more marks.
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

 private:
  using Key = std::tuple<PathDeclaration::Kind, std::string, std::uint64_t>;
  using Positions = std::map<Key, std::uint64_t>;

  void insert_position(Positions& positions, const Key& key, std::uint64_t position);
  void move_positions(Positions& source, Positions& destination);

  Positions before_previous_mark_;
  Positions before_last_mark_;
  Positions after_last_mark_;
  std::size_t byte_count_ = 0;
  bool is_complete_ = true;
};

}  // namespace reprise::files
