// The output half of the io library: UGRID snapshots.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>

#include "common/fields.hpp"

namespace coastal::io {

/// `automatic` is NetCDF for a mesh of one stripe, and Zarr for a larger one.
enum class SnapshotFormat { automatic, netcdf, zarr };

inline constexpr std::size_t maximum_stripe_size = std::size_t{1} << 18;

/// Writes the snapshot whose path begins with `stem`.
using SnapshotWriter =
    std::function<void(const std::string& stem, const FlowFields& flow, reprise::Field<TracerMasses> masses)>;

/// `runtime` and `mesh` must outlive the writer. `start_date` is that of model time 0, in seconds since 1970.
SnapshotWriter create_snapshot_writer(reprise::Runtime& runtime, const MeshFields& mesh, SnapshotFormat format,
                                      double start_date);

/// Appends each snapshot to the one store whose path is the stem. Blocks as create_zarr_writer() does. The arrays of
/// the mesh are fields from the first snapshot on, until a call of `destroy_fields`.
struct HistoryWriter {
  SnapshotWriter append_snapshot;
  std::function<void()> destroy_fields;
};
HistoryWriter create_history_writer(reprise::Runtime& runtime, const MeshFields& mesh, double start_date);

/// Writes STEM.nc or, for each of several stripes of tiles, the complete UGRID file STEM_STRIPE.nc.
SnapshotWriter create_netcdf_writer(reprise::Runtime& runtime, const MeshFields& mesh, const std::string& time_units);
/// Writes STEM.zarr, to which every node contributes. Blocks to count the nodes of each tile.
SnapshotWriter create_zarr_writer(reprise::Runtime& runtime, const MeshFields& mesh, const std::string& time_units);

}  // namespace coastal::io
