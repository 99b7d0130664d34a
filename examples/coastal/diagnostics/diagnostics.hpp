// The diagnostics library: global sums, station time series and transect dumps.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <filesystem>
#include <vector>

#include "common/fields.hpp"

namespace coastal::diagnostics {

/// Sums over the mesh, at the indices below. Energy is in joules, relative to still water at the datum.
using Totals = std::array<double, 3 + tracer_count>;
inline constexpr std::size_t volume_index = 0;
inline constexpr std::size_t energy_index = 1;
inline constexpr std::size_t wet_area_index = 2;
inline constexpr std::size_t first_tracer_index = 3;

inline constexpr std::uint64_t sample_interval = 10;
inline constexpr std::uint64_t dump_interval = 500;
/// Bounds the memory of the time series. A multiple of `dump_interval`, so that a file is written when it is full.
inline constexpr std::uint64_t steps_per_series_file = 10'000;
/// Of the field "time_series". A row holds the step, the time, the totals, and the flow at each station.
inline constexpr std::size_t series_row_count = steps_per_series_file / sample_interval + 1;
inline constexpr std::size_t first_total_column = 2;

/// Of the file that `step` belongs to. The first file also holds step 0.
std::uint64_t get_first_series_step(std::uint64_t step);
Totals compute_tile_totals(std::span<const Flow> flow, std::span<const TracerMasses> masses,
                           std::span<const Cell> cells);

/// `step` parameters count the steps that precede the fields. With an empty `output_directory`, no file is written.
class Diagnostics {
 public:
  /// `runtime` and `mesh` must outlive the diagnostics. The values of a dry station are written as NaN. Reprise 0.4.0
  /// and 0.5.0 did so only with `should_mask_dry_stations`, which selects the task in a replay of its run.
  Diagnostics(reprise::Runtime& runtime, const MeshFields& mesh, const std::vector<Probe>& stations,
              std::vector<Probe> transect, std::filesystem::path output_directory, bool should_mask_dry_stations);

  reprise::Future<Totals> compute_totals(const FlowFields& flow, reprise::Field<TracerMasses> masses);
  /// Appends the totals and the stations to the time series. `step` is a multiple of `sample_interval`.
  void record_sample(std::uint64_t step, const FlowFields& flow, reprise::Field<TracerMasses> masses);
  /// Stores the totals of all samples but the last `remaining_count`.
  void complete_samples(std::size_t remaining_count);
  /// Writes the complete samples up to `step` that belong to the current file, series_FIRSTSTEP.csv.
  void write_series(std::uint64_t step);
  /// Writes `rows`, which begin with `first_step`, of the run that this one continues.
  void write_earlier_series(const reprise::Future<std::vector<double>>& rows, std::uint64_t column_count,
                            std::uint64_t first_step);
  /// Reads the transect, which crosses many tiles, and writes dump_STEP.csv.
  void dump_transect(std::uint64_t step, const FlowFields& flow);

 private:
  [[nodiscard]] std::string get_series_path(std::uint64_t first_step) const;

  reprise::Runtime& runtime_;
  const MeshFields& mesh_;
  std::filesystem::path output_directory_;
  std::vector<Probe> transect_;
  reprise::Subset transect_cells_;
  reprise::Subset station_cells_;
  std::uint64_t station_count_;
  bool should_mask_dry_stations_;
  std::uint64_t first_sample_step_ = UINT64_MAX;
  reprise::Partition series_tiles_;
  reprise::Field<double> series_;
  std::deque<std::pair<std::uint64_t, reprise::Future<Totals>>> pending_totals_;  ///< With their steps.
};

}  // namespace coastal::diagnostics
