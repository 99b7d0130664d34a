#include "io/snapshots.hpp"

#include "io/dates.hpp"

namespace coastal::io {

SnapshotWriter create_snapshot_writer(reprise::Runtime& runtime, const MeshFields& mesh, SnapshotFormat format,
                                      double start_date) {
  const bool is_zarr = format == SnapshotFormat::automatic ? mesh.cell_tiles.get_element_count() > maximum_stripe_size
                                                           : format == SnapshotFormat::zarr;
  return (is_zarr ? create_zarr_writer : create_netcdf_writer)(runtime, mesh,
                                                               "seconds since " + format_date(start_date));
}

}  // namespace coastal::io
