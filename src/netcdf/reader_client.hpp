// Reads NetCDF files through a separate process, which starts at the first call and ends with this one. netCDF and HDF5
// are not thread-safe, and the program may call them at any time, or link other versions. See
// journal/forcing-design.md.
//
// Thread-safe. Failures are thrown as reprise::Error.
#pragma once

#include <span>
#include <string>

namespace reprise::netcdf {

/// Returns a JSON object with the `attributes` and the `variables` of the open `file`. Each variable has the members of
/// a .zarray, and its `dimensions` and `attributes`.
std::string describe_file(int file);
/// Returns the values of a box of `variable` as they are stored, in row-major order and in this machine's byte order.
std::string read_box(int file, const std::string& variable, std::span<const std::size_t> start,
                     std::span<const std::size_t> count);

}  // namespace reprise::netcdf
