#include "zarr/chunk_writer.hpp"

#include <blosc.h>
#include <fmt/format.h>

#include "reprise/error.hpp"

namespace reprise::zarr {

std::string compress_chunk(std::string_view bytes, std::size_t scalar_size) {
  std::string compressed(bytes.size() + BLOSC_MAX_OVERHEAD, '\0');
  // Several threads would write the blocks in a varying order.
  const int size = blosc_compress_ctx(5, BLOSC_SHUFFLE, scalar_size, bytes.size(), bytes.data(), compressed.data(),
                                      compressed.size(), "lz4", 0, 1);
  if (size <= 0) throw Error(fmt::format("Blosc cannot compress a chunk of {} bytes: error {}", bytes.size(), size));
  compressed.resize(size);
  return compressed;
}

}  // namespace reprise::zarr
