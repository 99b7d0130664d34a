#include "identity/file_hash.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <vector>

#include "platform/descriptor.hpp"

namespace reprise {
namespace {

/// Part of the checkpoint format, since each block's hash seeds the next.
constexpr std::uint64_t hash_block_bytes = std::uint64_t{64} << 10;

}  // namespace

std::uint64_t hash_file_range(int descriptor, std::uint64_t offset, std::uint64_t size, std::uint64_t hash) {
  std::vector<char> block(std::min(size, hash_block_bytes));
  for (const std::uint64_t end = offset + size; offset < end;) {
    const std::size_t count = check_system_call(
        pread(descriptor, block.data(), std::min(end - offset, hash_block_bytes), offset), "cannot read a file");
    if (count == 0) break;
    hash = XXH3_64bits_withSeed(block.data(), count, hash);
    offset += count;
  }
  return hash;
}

std::optional<std::uint64_t> hash_file(const std::string& path) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct stat status {};
  if (fstat(file.get(), &status) != 0 || !S_ISREG(status.st_mode)) return std::nullopt;
  return hash_file_range(file.get(), 0, status.st_size, 0);
}

}  // namespace reprise
