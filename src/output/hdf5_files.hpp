#pragma once

#include <filesystem>

namespace reprise::output {

/// Flushes the file `path` of `descriptor` in each loaded HDF5 library that has it open and is thread-safe. Returns
/// false if that fails.
bool flush_hdf5_file(int descriptor, const std::filesystem::path& path);

}  // namespace reprise::output
