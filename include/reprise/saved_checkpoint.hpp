#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "reprise/data.hpp"
#include "reprise/error.hpp"
#include "reprise/grid.hpp"

namespace reprise {

/// Format version 1 records neither names nor types: `name` is then empty, and an element is one byte.
struct SavedField {
  std::string name;
  std::uint32_t slot = 0;  ///< Of the field's handle.
  ElementType type;
  std::vector<std::size_t> tile_sizes{};  ///< In bytes. Empty tiles at the end are left out.
  std::vector<GridAxis> axes{};  ///< Empty unless its partition is a grid, whose elements are numbered tile by tile.
  GridVariant grid_variant{};
  bool keeps_ghost_cells = false;  ///< The grid has the local stencil, so each tile includes its ghost cells.
};

struct SavedFuture {
  std::uint64_t position = 0;  ///< The stream position of the task or call that created it.
  std::string value;
};

/// Reads a checkpoint from the files of a run, without a Runtime and without changing them. Failures are thrown as
/// Error. The const functions are thread-safe.
class SavedCheckpoint {
 public:
  /// `directory` is a run directory with the directories of its nodes, or a shared checkpoint directory. `name` is one
  /// that `reprise checkpoints` lists, or empty for the newest.
  explicit SavedCheckpoint(const std::string& directory, std::string_view name = {});

  [[nodiscard]] std::string get_name() const;
  /// False for an automatic checkpoint and for format version 1, which may lie between any two launches of a step.
  [[nodiscard]] bool is_requested() const;
  [[nodiscard]] std::uint64_t get_position() const;
  [[nodiscard]] std::uint64_t get_task_count() const;
  /// The number of waits before it. Throws if the program has registered its loop state.
  [[nodiscard]] std::uint64_t get_wait_count() const;
  /// The live futures, by position. An index launch has one for each point.
  [[nodiscard]] std::vector<SavedFuture> get_futures() const;

  /// In creation order; in format version 1, by slot.
  [[nodiscard]] const std::vector<SavedField>& get_fields() const;
  [[nodiscard]] std::string read_tile(const SavedField& field, std::size_t tile) const;
  /// Returns the bytes [begin, end) of the whole field.
  [[nodiscard]] std::string read_bytes(const SavedField& field, std::size_t begin, std::size_t end) const;

 private:
  struct Contents;
  std::shared_ptr<const Contents> contents_;
};

}  // namespace reprise
