// The runtime's part of a checkpoint, besides the tiles and the log. docs/checkpoint-format.md describes the encoding.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "data/float_environment.hpp"
#include "files/path_declarations.hpp"
#include "identity/program_identity.hpp"
#include "placement/tile_map.hpp"
#include "reprise/data.hpp"
#include "reprise/grid.hpp"
#include "stream/measurements.hpp"

namespace reprise {

/// Everything that the runtime derives from the stream up to one position, and that a resume does not recompute.
struct StreamState {
  std::uint64_t position = 0;
  std::uint64_t task_count = 0;
  std::uint64_t token_digest = 0;
  std::uint64_t argument_digest = 0;
  std::uint64_t log_size = 0;
  bool operator==(const StreamState&) const = default;
};

/// Precedes each value in the log. The digest finds a changed program before it acts on another program's value.
struct LogHeader {
  std::uint64_t digest = 0;
  std::uint64_t size = 0;
};

/// A future among the registered loop variables. A point count of 0 without `is_list` stands for an empty future.
struct LoopFuture {
  std::uint64_t position = 0;
  std::uint64_t point_count = 0;
  ElementType type;
  bool is_list = false;
};

/// A call of register_loop_state to which a resume jumps.
struct LoopMark {
  StreamState first_call;
  StreamState stream;
  std::string bytes;
  std::vector<LoopFuture> futures;
  std::vector<std::uint64_t> replicated_positions;  ///< Of the live futures that were sent to every node, ascending.
  std::optional<FloatEnvironment> float_environment{};  ///< The program's. Version 1 lacks it.
  files::SkippedDeclarations declarations{};
  std::uint64_t code_digest = 0;  ///< Stream::code_digest.
};

/// See LaunchSampler.
struct LaunchSample {
  std::uint64_t position = 0;
  std::uint64_t argument_digest = 0;
  std::uint64_t token = 0;
};

struct SavedFieldEntry {
  std::uint32_t slot = 0;
  std::string name;
  ElementType type;
  std::vector<GridAxis> axes{};    ///< Empty unless its partition is a grid.
  std::size_t variant_index = 0;   ///< See CheckpointMetadata::get_grid_variant.
  bool keeps_ghost_cells = false;  ///< See SavedField.
};

/// Where the relative paths of the output files start. Both are empty if that is the agent's working directory.
struct BaseDirectoryPaths {
  std::string relative_path;  ///< From the agent's working directory.
  std::string absolute_path;
};

struct CheckpointMetadata {
  StreamState stream;
  std::string future_values;  ///< Entries of the live futures, keyed by stream position.
  std::optional<LoopMark> loop;
  std::optional<TileMap> tile_map{};  ///< Absent if no tile has moved. A resume may use any other map.

  // Version 1 has none of the following.
  std::uint64_t invocation_id = 0;
  ComponentHashes components{};
  std::string
      initial_loop_values{};  ///< The variables of the first register_loop_state, then their futures' positions.
  std::vector<LaunchSample> launch_samples{};
  std::vector<SavedFieldEntry> fields{};  ///< In creation order.
  /// The argument digest before the request_checkpoint() that this checkpoint ends with, if it does.
  std::uint64_t digest_before_request = 0;
  SavedMeasurements measurements{};  ///< Since the start of the invocation. Reprise 0.3.0 did not save them.
  std::string input_records{};       ///< See files::InputRecords.
  /// Stream::legacy_end_position. Absent if Reprise 0.3 or earlier wrote this checkpoint.
  std::optional<std::uint64_t> legacy_end_position = 0;
  BaseDirectoryPaths base_directory{};
  std::uint64_t upgrade_position = 0;         ///< Stream::upgrade_position.
  std::uint64_t version_05_end_position = 0;  ///< Stream::version_05_end_position.
  bool accepts_netcdf_extension = false;      ///< Stream::accepts_netcdf_extension.
  bool is_run_of_version_07 = false;          ///< Stream::is_run_of_version_07.
  // Stream::code_digest, and its value at the first register_loop_state. Reprise 0.7.0 has saved neither.
  std::optional<std::uint64_t> code_digest{};
  std::optional<std::uint64_t> initial_code_digest{};
  /// Each has a byte for every tile, so the fields of a grid share one.
  std::vector<GridVariant> grid_variants{};

  /// `index` counts `grid_variants` from 1, and is 0 for a plain grid.
  [[nodiscard]] GridVariant get_grid_variant(std::size_t index) const {
    return index == 0 ? GridVariant{} : grid_variants.at(index - 1);
  }
  /// Returns such an index, and adds `variant` if it is new.
  std::size_t add_grid_variant(const GridVariant& variant);
};

std::string encode_metadata(CheckpointMetadata metadata);
/// Any number of these may precede the result of encode_metadata(), and add to its `future_values`.
std::string encode_metadata_prefix(std::string future_values);
CheckpointMetadata decode_metadata(const std::string& bytes);

}  // namespace reprise
