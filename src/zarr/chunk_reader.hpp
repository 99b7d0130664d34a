// Reads the values of an array. Failures are thrown as reprise::Error.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>

#include "zarr/pieces.hpp"

namespace reprise::zarr {

/// Returns the content of the file `name` of a store, or nothing if it is missing.
using ChunkSource = std::function<std::optional<std::string>(const std::string& name)>;

/// Throws if `array` has a type, a compressor or another feature that read_piece() lacks.
void check_readable(const Array& array);
/// Fills `destination` with the scalars of a `piece` of a readable `array`, in row-major order.
void read_piece(const Array& array, const Box& piece, std::span<std::byte> destination, const ChunkSource& read_chunk);
/// The same for the scalars of the array from `first_scalar` on. It is slow if they are a small part of their chunks.
void read_range(const Array& array, std::size_t first_scalar, std::span<std::byte> destination,
                const ChunkSource& read_chunk);

}  // namespace reprise::zarr
