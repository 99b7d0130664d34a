#include "zarr/chunk_keys.hpp"

#include <algorithm>
#include <regex>

namespace reprise::zarr {

std::optional<std::string> find_undeclared_chunk_key(const Path& directory, const Array& array) {
  const std::string index = "(0|[1-9][0-9]*)";
  const std::regex declared_key(index + "([" + array.separator + "]" + index + "){" +
                                std::to_string(std::max<std::size_t>(array.shape.size(), 1) - 1) + "}");
  // Version 3 of the format has the prefix "c", and some stores append the compressor's extension.
  const std::regex any_key("(c[./])?[0-9]+([./_-][0-9]+)*([.](gz|zst|bz2|xz|lz4|blosc))?");
  std::optional<std::string> undeclared_key;
  std::size_t declared_count = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    if (entry.is_directory()) continue;
    const std::string key = entry.path().lexically_relative(directory);
    if (std::regex_match(key, declared_key)) {
      ++declared_count;
    } else if (std::regex_match(key, any_key) && (!undeclared_key || key < *undeclared_key)) {
      undeclared_key = key;
    }
  }
  return declared_count < array.get_chunk_count() ? undeclared_key : std::nullopt;
}

}  // namespace reprise::zarr
