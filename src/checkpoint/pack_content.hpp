#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "platform/disk.hpp"

namespace reprise::storage {

/// Where bytes can be read again. With neither `file` nor `buffer`, whoever needs them must copy them.
struct FileLocation {
  std::shared_ptr<File> file;
  std::uint64_t offset = 0;
  std::shared_ptr<const std::string> buffer{};  ///< Stands in for `file`. Its owner may only append to it.
};

/// The content of a pack until it is replicated: a concatenation of strings and of ranges of open files.
class PackContent {
 public:
  /// Copies `bytes` only if `location` has no file and no buffer.
  void append_bytes(std::string_view bytes, const FileLocation& location = {});
  /// Returns fewer than `size` bytes only at the end of the content, or of a truncated file.
  [[nodiscard]] std::string read_range(std::uint64_t offset, std::size_t size) const;
  [[nodiscard]] std::uint64_t get_size() const { return size_; }

 private:
  struct Extent {
    FileLocation location;
    std::uint64_t size = 0;
  };

  std::vector<Extent> extents_;
  std::uint64_t size_ = 0;
};

}  // namespace reprise::storage
