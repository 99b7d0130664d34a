#include "checkpoint/pack_content.hpp"

#include <algorithm>

namespace reprise::storage {

void PackContent::append_bytes(std::string_view bytes, const FileLocation& location) {
  size_ += bytes.size();
  if (!location.file) {
    extents_.push_back({{}, bytes.size(), std::string(bytes)});
  } else if (!extents_.empty() && extents_.back().location.file == location.file &&
             extents_.back().location.offset + extents_.back().size == location.offset) {
    extents_.back().size += bytes.size();
  } else {
    extents_.push_back({location, bytes.size(), {}});
  }
}

std::string PackContent::read_range(std::uint64_t offset, std::size_t size) const {
  std::string bytes;
  for (auto extent = extents_.begin(); extent != extents_.end() && size != 0; ++extent) {
    if (offset >= extent->size) {
      offset -= extent->size;
      continue;
    }
    const std::size_t part_size = std::min<std::uint64_t>(size, extent->size - offset);
    const auto& [file, file_offset] = extent->location;
    std::string part = file ? file->read(file_offset + offset, part_size) : extent->bytes.substr(offset, part_size);
    if (bytes.empty()) {
      bytes = std::move(part);
    } else {
      bytes += part;
    }
    offset = 0;
    size -= part_size;
  }
  return bytes;
}

}  // namespace reprise::storage
