#include "zarr/chunk_reader.hpp"

#include <blosc.h>
#include <fmt/format.h>
#include <zlib.h>
#include <zstd.h>

#include <algorithm>
#include <cstring>

#include "reprise/error.hpp"

namespace reprise::zarr {
namespace {

/// Returns whether `input` is valid and fills `output` exactly.
using Decompressor = bool (*)(std::string& input, std::string& output);

bool decompress_blosc(std::string& input, std::string& output) {
  std::size_t size = 0;
  return blosc_cbuffer_validate(input.data(), input.size(), &size) == 0 && size == output.size() &&
         blosc_decompress_ctx(input.data(), output.data(), size, 1) == static_cast<int>(size);
}

bool decompress_zlib(std::string& input, std::string& output) {
  z_stream stream{};
  stream.next_in = reinterpret_cast<Bytef*>(input.data());
  stream.avail_in = input.size();
  stream.next_out = reinterpret_cast<Bytef*>(output.data());
  stream.avail_out = output.size();
  constexpr int detect_gzip_header = 32;
  const bool is_valid = inflateInit2(&stream, MAX_WBITS + detect_gzip_header) == Z_OK &&
                        inflate(&stream, Z_FINISH) == Z_STREAM_END && stream.avail_out == 0;
  inflateEnd(&stream);
  return is_valid;
}

bool decompress_zstd(std::string& input, std::string& output) {
  return ZSTD_decompress(output.data(), output.size(), input.data(), input.size()) == output.size();
}

Decompressor find_decompressor(const std::string& name) {
  if (name == "blosc") return decompress_blosc;
  if (name == "zlib" || name == "gzip") return decompress_zlib;
  return name == "zstd" ? decompress_zstd : nullptr;
}

std::string decode_chunk(const Array& array, const std::string& name, std::optional<std::string> content) {
  const std::size_t size = array.get_chunk_bytes();
  if (!content && array.fill_value.empty()) throw Error(fmt::format("the chunk {} is missing", name));
  if (content && array.compressor.empty()) {
    if (content->size() == size) return std::move(*content);
    throw Error(fmt::format("the chunk {} has {} bytes, expected {}", name, content->size(), size));
  }
  std::string bytes(size, '\0');
  if (content && !find_decompressor(array.compressor)(*content, bytes)) {
    throw Error(fmt::format("the chunk {} does not hold {} bytes compressed by {}", name, size, array.compressor));
  }
  for (std::size_t offset = 0; !content && offset < size; offset += array.fill_value.size()) {
    array.fill_value.copy(&bytes[offset], array.fill_value.size());
  }
  return bytes;
}

/// Advances `indices` in row-major order, below `ends`. Returns false after the last.
bool advance_indices(std::span<std::size_t> indices, std::span<const std::size_t> ends) {
  for (std::size_t dimension = indices.size(); dimension-- != 0; indices[dimension] = 0) {
    if (++indices[dimension] < ends[dimension]) return true;
  }
  return false;
}

/// Copies those scalars of the chunk at `chunk_indices` that belong in `destination`.
void copy_chunk(const Array& array, const std::vector<std::size_t>& chunk_indices, const std::string& chunk,
                std::size_t first_scalar, std::span<std::byte> destination) {
  const std::size_t rank = array.shape.size();
  const std::size_t scalar_size = array.get_scalar_size();
  const std::size_t end_scalar = first_scalar + destination.size() / scalar_size;
  std::vector<std::size_t> extents(rank);
  for (std::size_t dimension = 0; dimension < rank; ++dimension) {
    const std::size_t length = array.chunk_shape[dimension];
    extents[dimension] = std::min(length, array.shape[dimension] - chunk_indices[dimension] * length);
  }
  // A run is contiguous in both the chunk and the array. It spans the dimensions from `outer_rank` on.
  std::size_t outer_rank = rank;
  std::size_t run_length = 1;
  for (bool is_contiguous = !array.is_column_major || rank == 1; is_contiguous && outer_rank != 0;) {
    run_length *= extents[--outer_rank];
    is_contiguous = array.chunk_shape[outer_rank] == array.shape[outer_rank];
  }
  std::vector<std::size_t> indices(rank);
  do {
    std::size_t array_offset = 0;
    std::size_t chunk_offset = 0;
    for (std::size_t dimension = 0; dimension < rank; ++dimension) {
      array_offset = array_offset * array.shape[dimension] + chunk_indices[dimension] * array.chunk_shape[dimension] +
                     indices[dimension];
      const std::size_t stored_dimension = array.is_column_major ? rank - 1 - dimension : dimension;
      chunk_offset = chunk_offset * array.chunk_shape[stored_dimension] + indices[stored_dimension];
    }
    const std::size_t begin = std::max(array_offset, first_scalar);
    const std::size_t end = std::min(array_offset + run_length, end_scalar);
    if (begin >= end) continue;
    std::memcpy(&destination[(begin - first_scalar) * scalar_size],
                &chunk[(chunk_offset + begin - array_offset) * scalar_size], (end - begin) * scalar_size);
  } while (advance_indices(std::span(indices).first(outer_rank), extents));
}

/// Returns the first chunk with the same index in the first dimension as the one that holds `scalar`.
std::size_t find_first_chunk(const Array& array, std::size_t scalar) {
  if (array.shape.empty()) return 0;
  const std::size_t row = scalar / (array.get_scalar_count() / array.shape[0]);
  return row / array.chunk_shape[0] * (array.get_chunk_count() / ((array.shape[0] - 1) / array.chunk_shape[0] + 1));
}

}  // namespace

void check_readable(const Array& array) {
  if (!array.unsupported_feature.empty()) {
    throw Error(fmt::format("\"{}\" has {}, which cannot be loaded", array.name, array.unsupported_feature));
  }
  if (!array.compressor.empty() && find_decompressor(array.compressor) == nullptr) {
    throw Error(fmt::format("\"{}\" has the compressor {}, expected blosc, gzip, zlib, zstd or none", array.name,
                            array.compressor));
  }
}

void read_scalars(const Array& array, std::size_t first_scalar, std::span<std::byte> destination,
                  const ChunkSource& read_chunk) {
  if (destination.empty()) return;
  const std::size_t last_scalar = first_scalar + destination.size() / array.get_scalar_size() - 1;
  for (std::size_t chunk = find_first_chunk(array, first_scalar); chunk < array.get_chunk_count();) {
    const std::vector<std::size_t> indices = array.get_chunk_indices(chunk);
    // The chunks with equal indices up to some dimension are skipped together if they are all outside the range.
    std::size_t skipped_count = array.get_chunk_count();
    std::size_t row_length = array.get_scalar_count();
    std::size_t first_offset = 0;
    std::size_t last_offset = 0;
    bool is_needed = true;
    for (std::size_t dimension = 0; dimension < indices.size() && is_needed; ++dimension) {
      const std::size_t length = array.chunk_shape[dimension];
      skipped_count /= (array.shape[dimension] - 1) / length + 1;
      row_length /= array.shape[dimension];
      first_offset += indices[dimension] * length * row_length;
      last_offset += (std::min((indices[dimension] + 1) * length, array.shape[dimension]) - 1) * row_length;
      is_needed = last_offset + row_length > first_scalar;
    }
    if (first_offset > last_scalar) return;
    if (is_needed) {
      const std::string name = array.get_chunk_name(chunk);
      copy_chunk(array, indices, decode_chunk(array, name, read_chunk(name)), first_scalar, destination);
    }
    chunk += skipped_count;
  }
}

}  // namespace reprise::zarr
