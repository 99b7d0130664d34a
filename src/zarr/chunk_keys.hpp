// Finds chunks under other keys than the metadata declares. They would be taken for omitted chunks.
#pragma once

#include "zarr/zarr_format.hpp"

namespace reprise::zarr {

/// Returns an entry of the array's `directory` that looks like a chunk key of another layout. Returns nothing if there
/// is none, or if every chunk exists under its declared key.
std::optional<std::string> find_undeclared_chunk_key(const Path& directory, const Array& array);

}  // namespace reprise::zarr
