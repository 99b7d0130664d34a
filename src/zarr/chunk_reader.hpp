// Reads the values of an array. Failures are thrown as reprise::Error.
#pragma once

#include <functional>
#include <span>
#include <string>

#include "platform/descriptor.hpp"
#include "zarr/pieces.hpp"

namespace reprise::zarr {

/// Opens the file with the chunk name `name`. Returns no descriptor if it is missing.
using ChunkSource = std::function<Descriptor(const std::string& name)>;

/// Throws if `array` has a type, a compressor or another feature that read_piece() lacks.
void check_readable(const Array& array);
/// Returns the scalars of the whole chunk with the row-major index `chunk`, in the array's order.
std::string read_chunk(const Array& array, std::size_t chunk, const ChunkSource& open_file);
/// Fills `destination` with the scalars of a `piece` of a readable `array`, in row-major order.
void read_piece(const Array& array, const Box& piece, std::span<std::byte> destination, const ChunkSource& open_file);
/// The same for the scalars of the array from `first_scalar` on. It is slow if they are a small part of their chunks.
void read_range(const Array& array, std::size_t first_scalar, std::span<std::byte> destination,
                const ChunkSource& open_file);

}  // namespace reprise::zarr
