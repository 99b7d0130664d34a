#pragma once

#include <string>
#include <string_view>

namespace reprise::zarr {

/// The value of Array::compressor for the chunks of compress_chunk().
inline constexpr const char* written_compressor = "blosc";

/// Blosc with LZ4 and a byte shuffle. The result depends only on the arguments. Throws Error.
std::string compress_chunk(std::string_view bytes, std::size_t scalar_size);

}  // namespace reprise::zarr
