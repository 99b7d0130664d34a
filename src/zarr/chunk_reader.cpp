#include "zarr/chunk_reader.hpp"

#include <blosc.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <zlib.h>
#include <zstd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <numeric>

#include "netcdf/reader_client.hpp"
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

[[noreturn]] void throw_read_error(const std::string& name, int error) {
  throw Error(fmt::format("the chunk {} cannot be read: {}", name,
                          error != 0 ? std::generic_category().message(error) : "it is truncated"));
}

std::uint64_t read_file_size(int file, const std::string& name) {
  struct stat status {};
  if (fstat(file, &status) != 0) throw_read_error(name, errno);
  if (!S_ISREG(status.st_mode)) throw_read_error(name, S_ISDIR(status.st_mode) ? EISDIR : EINVAL);
  return status.st_size;
}

std::string read_bytes(int file, const std::string& name, std::uint64_t offset, std::uint64_t size) {
  std::string bytes(size, '\0');
  for (std::size_t filled = 0; filled != size;) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(pread(file, &bytes[filled], size - filled, static_cast<off_t>(offset + filled)));
    if (count <= 0) throw_read_error(name, count < 0 ? errno : 0);
    filled += count;
  }
  return bytes;
}

/// Verifies and removes the CRC-32C at the end of `bytes`.
void remove_checksum(std::string& bytes, const std::string& name) {
  static constexpr auto table = [] {
    std::array<std::uint32_t, 256> remainders{};
    for (std::uint32_t byte = 0; byte < remainders.size(); ++byte) {
      remainders[byte] = byte;
      for (int bit = 0; bit < 8; ++bit) remainders[byte] = remainders[byte] >> 1 ^ (remainders[byte] & 1) * 0x82f63b78;
    }
    return remainders;
  }();
  std::uint32_t remainder = ~std::uint32_t{0};
  for (const unsigned char byte : bytes) remainder = table[(remainder ^ byte) & 0xff] ^ remainder >> 8;
  // That is the remainder of any message that its checksum follows.
  if (bytes.size() < sizeof(remainder) || remainder != 0xb798b438)
    throw Error(fmt::format("the chunk {} has a wrong checksum", name));
  bytes.resize(bytes.size() - sizeof(remainder));
}

/// Returns nothing if the shard omits the chunk.
std::optional<std::string> read_from_shard(const Array& array, std::size_t chunk, int file, std::uint64_t file_size) {
  const std::string name = array.get_chunk_name(chunk);
  const Sharding& sharding = array.sharding.value();
  const std::vector<std::size_t> indices = array.get_stored_chunk_indices(chunk);
  std::size_t entry_count = 1;
  std::size_t entry_index = 0;
  for (std::size_t dimension = 0; dimension < indices.size(); ++dimension) {
    entry_count *= sharding.chunk_counts[dimension];
    entry_index =
        entry_index * sharding.chunk_counts[dimension] + indices[dimension] % sharding.chunk_counts[dimension];
  }
  std::array<std::uint64_t, 2> entry{};
  const std::size_t index_size = entry_count * sizeof(entry) + (sharding.has_index_checksum ? 4 : 0);
  if (index_size > file_size) throw_read_error(name, 0);
  std::string index = read_bytes(file, name, sharding.is_index_at_start ? 0 : file_size - index_size, index_size);
  if (sharding.has_index_checksum) remove_checksum(index, name);
  std::memcpy(entry.data(), &index[entry_index * sizeof(entry)], sizeof(entry));
  const auto [offset, size] = entry;
  if ((offset & size) == ~std::uint64_t{0}) return std::nullopt;
  if (offset > file_size || size > file_size - offset) throw_read_error(name, 0);
  return read_bytes(file, name, offset, size);
}

/// Reads only the record of `array`, if it has one.
std::string read_netcdf_chunk(const Array& array, std::size_t chunk, int file) {
  Box box{array.get_chunk_indices(chunk), array.chunk_shape};
  for (std::size_t dimension = 0; dimension < box.shape.size(); ++dimension) {
    box.begin[dimension] *= array.chunk_shape[dimension];
    box.shape[dimension] = std::min(box.shape[dimension], array.shape[dimension] - box.begin[dimension]);
  }
  Box stored_box = box;
  if (array.record) {
    stored_box.begin.insert(stored_box.begin.begin(), array.record->index);
    stored_box.shape.insert(stored_box.shape.begin(), 1);
  }
  std::string values = netcdf::read_box(file, array.name, stored_box.begin, stored_box.shape);
  const std::size_t scalar_size = array.get_scalar_size();
  if (values.size() != std::reduce(box.shape.begin(), box.shape.end(), scalar_size, std::multiplies()))
    throw Error(fmt::format("\"{}\" has changed its type while it was read", array.name));
  if (box.shape == array.chunk_shape) return values;
  std::string bytes(array.get_chunk_bytes(), '\0');
  for_each_common_run(box, false, {box.begin, array.chunk_shape},
                      [&](std::size_t source, std::size_t target, std::size_t length) {
                        values.copy(&bytes[target * scalar_size], length * scalar_size, source * scalar_size);
                      });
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

std::string read_chunk(const Array& array, std::size_t chunk, const ChunkSource& open_file) {
  const std::string name = array.get_chunk_name(chunk);
  const Descriptor file = open_file(name);
  if (array.format == Format::netcdf) return read_netcdf_chunk(array, chunk, file.get());
  std::optional<std::string> content;
  if (file.get() >= 0) {
    const std::uint64_t size = read_file_size(file.get(), name);
    content = array.sharding ? read_from_shard(array, chunk, file.get(), size) : read_bytes(file.get(), name, 0, size);
  }
  if (content && array.has_checksum) remove_checksum(*content, name);
  return extract_record(array, decode_chunk(array, name, std::move(content)));
}

void read_piece(const Array& array, const Box& piece, std::span<std::byte> destination, const ChunkSource& open_file) {
  const std::size_t scalar_size = array.get_scalar_size();
  for_each_chunk(array, piece, [&](std::size_t chunk, const Box& box) {
    const std::string bytes = read_chunk(array, chunk, open_file);
    for_each_common_run(
        box, array.is_column_major, piece, [&](std::size_t source, std::size_t target, std::size_t length) {
          std::memcpy(&destination[target * scalar_size], &bytes[source * scalar_size], length * scalar_size);
        });
  });
}

void read_range(const Array& array, std::size_t first_scalar, std::span<std::byte> destination,
                const ChunkSource& open_file) {
  Box rows{std::vector<std::size_t>(array.shape.size()), array.shape};
  if (array.shape.empty()) return read_piece(array, rows, destination, open_file);
  const std::size_t row_bytes = array.get_scalar_count() / array.shape[0] * array.get_scalar_size();
  const std::size_t offset = first_scalar * array.get_scalar_size();
  rows.begin[0] = offset / row_bytes / array.chunk_shape[0] * array.chunk_shape[0];
  rows.shape[0] = divide_rounding_up(offset + destination.size(), row_bytes) - rows.begin[0];
  std::vector<std::byte> bytes(rows.shape[0] * row_bytes);
  read_piece(array, rows, bytes, open_file);
  std::memcpy(destination.data(), &bytes[offset - rows.begin[0] * row_bytes], destination.size());
}

}  // namespace reprise::zarr
