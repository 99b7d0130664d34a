#include "checkpoint/agent_state_file.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <sstream>

#include "reprise/error.hpp"

namespace reprise::storage {
namespace {

constexpr std::string_view format_name = "reprise-agent-state";
constexpr std::uint32_t format_version = 1;

std::uint64_t compute_checksum(std::string_view body, std::uint32_t version) {
  return XXH3_64bits_withSeed(body.data(), body.size(), version);
}

}  // namespace

std::string format_state_file(std::string_view body) {
  return fmt::format("{} {} {} {}\n{}", format_name, format_version, body.size(),
                     compute_checksum(body, format_version), body);
}

std::optional<std::string> read_state_file(Disk& disk, const Path& path) {
  std::string text;
  try {
    text = read_file(disk, path);
  } catch (const std::system_error&) {
    return std::nullopt;
  }
  const std::size_t newline = text.find('\n');
  std::string name;
  std::uint32_t version = 0;
  std::size_t size = 0;
  std::uint64_t checksum = 0;
  if (!(std::istringstream(text.substr(0, newline)) >> name >> version >> size >> checksum)) return std::nullopt;
  const std::string_view body = std::string_view(text).substr(newline + 1, size);
  if (name != format_name || checksum != compute_checksum(body, version)) return std::nullopt;
  if (version != format_version) {
    throw Error(fmt::format("{} has format version {}, but this release reads only version {}", path.string(), version,
                            format_version));
  }
  return std::string(body);
}

}  // namespace reprise::storage
