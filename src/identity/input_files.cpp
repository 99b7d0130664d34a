#include "identity/input_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <array>
#include <cstring>
#include <vector>

#include "platform/descriptor.hpp"
#include "reprise/input_file.hpp"

namespace reprise {
namespace {

/// Part of the checkpoint format, since each block's hash seeds the next.
constexpr std::uint64_t hash_block_bytes = std::uint64_t{64} << 10;

struct Declarations {
  std::mutex mutex;
  std::shared_ptr<ProgramIdentity> identity =
      std::make_shared<ProgramIdentity>(ComponentHashes{}, ProgramIdentity::Options{});
  bool has_receiver = false;
  /// The inode, size and status change time of each file when it was hashed.
  std::map<std::string, std::array<std::int64_t, 4>> versions;
};

Declarations& get_declarations() {
  static auto* const declarations = new Declarations;  // Tasks may still run while static objects are destroyed.
  return *declarations;
}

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

void set_input_file_receiver(std::shared_ptr<ProgramIdentity> identity) {
  Declarations& declarations = get_declarations();
  const std::scoped_lock lock(declarations.mutex);
  if (!std::exchange(declarations.has_receiver, true))
    identity->add_own_components(declarations.identity->get_known_components());
  declarations.identity = std::move(identity);
  declarations.versions.clear();
}

void declare_input_file(std::string_view path) {
  const std::string name(path);
  struct stat status {};
  if (stat(name.c_str(), &status) != 0)
    throw Error(fmt::format("cannot read the input file {}: {}", name, std::strerror(errno)));
  const std::array<std::int64_t, 4> version{static_cast<std::int64_t>(status.st_ino), status.st_size,
                                            status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
  Declarations& declarations = get_declarations();
  const std::scoped_lock lock(declarations.mutex);
  if (declarations.versions[name] == version) return;
  const auto hash = hash_file(name);
  if (!hash) throw Error(fmt::format("the input file {} is not a readable regular file", name));
  declarations.identity->add_own_components({{{ComponentKind::input_file, name}, *hash}});
  declarations.versions[name] = version;
}

std::optional<std::string> find_changed_input_file(const ComponentHashes& components, std::uint32_t node_index,
                                                   std::uint32_t node_count) {
  std::uint64_t file_index = 0;
  for (const auto& [key, hash] : components) {
    if (key.first != ComponentKind::input_file || file_index++ % node_count != node_index) continue;
    if (hash_file(key.second).value_or(hash) != hash) return key.second;
  }
  return std::nullopt;
}

}  // namespace reprise
