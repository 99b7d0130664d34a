// The output half of the io library: UGRID NetCDF snapshots.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "common/fields.hpp"

namespace coastal::io {

/// Divides the mesh into stripes of several tiles. One task writes each stripe as a complete UGRID file, so
/// no node holds more than one stripe for each of its workers.
class SnapshotWriter {
 public:
  /// `runtime` and `mesh` must outlive the writer. `start_date` is that of model time 0, in seconds since 1970.
  SnapshotWriter(reprise::Runtime& runtime, const MeshFields& mesh, std::filesystem::path output_directory,
                 double start_date);

  /// Writes snapshot_STEP.nc or, with several stripes, snapshot_STEP_STRIPE.nc.
  void write_snapshot(std::uint64_t step, const FlowFields& flow, reprise::Field<TracerMasses> masses);

 private:
  reprise::Runtime& runtime_;
  const MeshFields& mesh_;
  std::filesystem::path output_directory_;
  std::string time_units_;
  reprise::Partition cell_stripes_;
  reprise::Partition node_stripes_;
};

}  // namespace coastal::io
