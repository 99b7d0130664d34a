// Data that do not fit into a message travel between the runtime and the file server as a descriptor.
#pragma once

#include <sys/mman.h>

#include <array>
#include <cstdint>

#include "platform/descriptor.hpp"

namespace reprise::files {

inline Descriptor create_memory_file(std::string_view bytes) {
  Descriptor file(check_system_call(memfd_create("reprise", MFD_CLOEXEC), "memfd_create"));
  while (!bytes.empty()) bytes.remove_prefix(check_system_call(write(file.get(), bytes.data(), bytes.size()), "write"));
  return file;
}

/// Reads any regular file from `offset` to its end, or until it has at least `sufficient_size` bytes.
inline std::string read_bytes(const Descriptor& file, std::uint64_t offset = 0,
                              std::size_t sufficient_size = SIZE_MAX) {
  std::string bytes;
  std::array<char, 1 << 14> block;
  while (const ssize_t count =
             check_system_call(pread(file.get(), block.data(), block.size(), offset + bytes.size()), "pread")) {
    if (bytes.append(block.data(), count).size() >= sufficient_size) break;
  }
  return bytes;
}

}  // namespace reprise::files
