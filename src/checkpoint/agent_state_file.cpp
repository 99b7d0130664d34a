#include "checkpoint/agent_state_file.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <sstream>

#include "reprise/error.hpp"

namespace reprise::storage {
namespace {

constexpr std::string_view format_name = "reprise-agent-state";
constexpr std::uint32_t state_format_version = 1;

std::uint64_t compute_state_checksum(std::string_view body, std::uint32_t version) {
  return XXH3_64bits_withSeed(body.data(), body.size(), version);
}

std::optional<std::string> read_state_file(Disk& disk, const Path& path) {
  std::string text;
  try {
    text = read_file(disk, path);
  } catch (const std::system_error& error) {
    const int code = error.code().value();
    if (code != ENOENT && code != ENOTDIR && code != ESTALE) throw;
    return std::nullopt;
  }
  const std::size_t newline = text.find('\n');
  std::string name;
  std::uint32_t version = 0;
  std::size_t size = 0;
  std::uint64_t checksum = 0;
  if (!(std::istringstream(text.substr(0, newline)) >> name >> version >> size >> checksum)) return std::nullopt;
  const std::string_view body = std::string_view(text).substr(newline + 1, size);
  if (name != format_name || checksum != compute_state_checksum(body, version)) return std::nullopt;
  if (version != state_format_version) {
    throw Error(fmt::format("{} has format version {}, but this release reads only version {}", path.string(), version,
                            state_format_version));
  }
  return std::string(body);
}

[[noreturn]] void throw_read_error(const std::string& cause) {
  throw Error(fmt::format("cannot read the state of the run, which may name its last checkpoint: {}", cause));
}

}  // namespace

std::string format_state_file(std::string_view body) {
  return fmt::format("{} {} {} {}\n{}", format_name, state_format_version, body.size(),
                     compute_state_checksum(body, state_format_version), body);
}

std::optional<std::string> read_node_state_file(Disk& disk, const Path& node_directory) {
  std::string cause;
  for (const char* name : state_copy_names) {
    try {
      if (auto body = read_state_file(disk, node_directory / name)) return body;
    } catch (const std::system_error& error) {
      cause = error.what();
    }
  }
  if (!cause.empty()) throw_read_error(cause);
  return std::nullopt;
}

std::optional<std::string> read_shared_state_file(Disk& disk, const Path& shared_directory) try {
  const Path directory = shared_directory / shared_state_directory_name;
  if (!disk.exists(directory)) return std::nullopt;
  std::vector<std::string> names = disk.list_directory(directory);
  for (; !names.empty(); names.pop_back()) {
    if (auto body = read_state_file(disk, directory / names.back())) return body;
  }
  return std::nullopt;
} catch (const std::system_error& error) {
  throw_read_error(error.what());
}

}  // namespace reprise::storage
