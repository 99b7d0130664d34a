#include "checkpoint/pack_content.hpp"

#include <algorithm>

namespace reprise::storage {

void PackContent::append_bytes(std::string_view bytes, const FileLocation& location) {
  size_ += bytes.size();
  if (!location.file && !location.buffer) {
    extents_.push_back({{nullptr, 0, std::make_shared<const std::string>(bytes)}, bytes.size()});
  } else if (location.file && !extents_.empty() && extents_.back().location.file == location.file &&
             extents_.back().location.offset + extents_.back().size == location.offset) {
    extents_.back().size += bytes.size();
  } else {
    extents_.push_back({location, bytes.size()});
  }
}

std::string PackContent::read_range(std::uint64_t offset, std::size_t size) const {
  std::string bytes;
  size = std::min<std::uint64_t>(size, size_ - std::min(offset, size_));
  for (auto extent = extents_.begin(); extent != extents_.end() && size != 0; ++extent) {
    if (offset >= extent->size) {
      offset -= extent->size;
      continue;
    }
    const std::size_t part_size = std::min<std::uint64_t>(size, extent->size - offset);
    const auto& [file, start, buffer] = extent->location;
    std::string part = file ? file->read(start + offset, part_size) : buffer->substr(start + offset, part_size);
    if (bytes.empty() && part_size == size) return part;
    bytes.reserve(bytes.size() + size);
    bytes += part;
    offset = 0;
    size -= part_size;
  }
  return bytes;
}

}  // namespace reprise::storage
