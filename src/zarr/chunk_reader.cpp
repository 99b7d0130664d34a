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
  // The records of a missing chunk are equal, so one suffices.
  const std::size_t size = array.get_chunk_bytes() * (array.record && content ? array.record->records_per_chunk : 1);
  if (!content && array.fill_value.empty()) {
    throw Error(fmt::format(
        "the chunk {} is missing: the store is incomplete, or zarr has assigned to it without write_empty_chunks=True",
        name));
  }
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

/// Returns the scalars of the record of `array` in a decoded `chunk`.
std::string extract_record(const Array& array, std::string chunk) {
  const std::size_t size = array.get_chunk_bytes();
  if (!array.record || chunk.size() == size) return chunk;
  const std::size_t record_count = array.record->records_per_chunk;
  const std::size_t index = array.record->index % record_count;
  if (!array.is_column_major) return chunk.substr(index * size, size);
  const std::size_t scalar_size = array.get_scalar_size();
  std::string bytes(size, '\0');
  for (std::size_t offset = 0; offset < size; offset += scalar_size)
    chunk.copy(&bytes[offset], scalar_size, offset * record_count + index * scalar_size);
  return bytes;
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

void read_piece(const Array& array, const Box& piece, std::span<std::byte> destination, const ChunkSource& read_chunk) {
  const std::size_t scalar_size = array.get_scalar_size();
  for_each_chunk(array, piece, [&](std::size_t chunk, const Box& box) {
    const std::string name = array.get_chunk_name(chunk);
    const std::string bytes = extract_record(array, decode_chunk(array, name, read_chunk(name)));
    for_each_common_run(
        box, array.is_column_major, piece, [&](std::size_t source, std::size_t target, std::size_t length) {
          std::memcpy(&destination[target * scalar_size], &bytes[source * scalar_size], length * scalar_size);
        });
  });
}

void read_range(const Array& array, std::size_t first_scalar, std::span<std::byte> destination,
                const ChunkSource& read_chunk) {
  Box rows{std::vector<std::size_t>(array.shape.size()), array.shape};
  if (array.shape.empty()) return read_piece(array, rows, destination, read_chunk);
  const std::size_t row_bytes = array.get_scalar_count() / array.shape[0] * array.get_scalar_size();
  const std::size_t offset = first_scalar * array.get_scalar_size();
  rows.begin[0] = offset / row_bytes / array.chunk_shape[0] * array.chunk_shape[0];
  rows.shape[0] = divide_rounding_up(offset + destination.size(), row_bytes) - rows.begin[0];
  std::vector<std::byte> bytes(rows.shape[0] * row_bytes);
  read_piece(array, rows, bytes, read_chunk);
  std::memcpy(destination.data(), &bytes[offset - rows.begin[0] * row_bytes], destination.size());
}

}  // namespace reprise::zarr
