#include "encoding/blosc_chunks.hpp"

#include <blosc.h>
#include <fmt/format.h>

#include "reprise/error.hpp"

namespace reprise {

std::string compress_chunk(std::string_view bytes, std::size_t scalar_size) {
  std::string compressed(bytes.size() + BLOSC_MAX_OVERHEAD, '\0');
  // Several threads would write the blocks in a varying order.
  const int size = blosc_compress_ctx(5, BLOSC_SHUFFLE, scalar_size, bytes.size(), bytes.data(), compressed.data(),
                                      compressed.size(), "lz4", 0, 1);
  if (size <= 0) throw Error(fmt::format("Blosc cannot compress a chunk of {} bytes: error {}", bytes.size(), size));
  compressed.resize(size);
  return compressed;
}

std::optional<std::string> decompress_chunk(std::string_view chunk) {
  std::size_t size = 0;
  if (blosc_cbuffer_validate(chunk.data(), chunk.size(), &size) != 0) return std::nullopt;
  std::string bytes(size, '\0');
  if (blosc_decompress_ctx(chunk.data(), bytes.data(), size, 1) != static_cast<int>(size)) return std::nullopt;
  return bytes;
}

}  // namespace reprise
