#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace reprise {

/// The value of zarr::Array::compressor for the chunks of compress_chunk().
inline constexpr const char* written_compressor = "blosc";

/// Blosc with LZ4 and a byte shuffle. The result depends only on the arguments. Throws Error.
std::string compress_chunk(std::string_view bytes, std::size_t scalar_size);
/// Returns nothing unless `chunk` is in the format of Blosc.
std::optional<std::string> decompress_chunk(std::string_view chunk);

}  // namespace reprise
