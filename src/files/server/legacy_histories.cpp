#include "files/server/legacy_histories.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <cstring>
#include <sstream>

#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

std::uint64_t hash_short_path(const std::string& path) { return XXH3_64bits(path.data(), path.size()); }

std::istringstream read_legacy_link(const Path& directory, const std::string& path) {
  std::error_code ignored;
  return std::istringstream(read_symlink(directory / fmt::format("path-{:016x}", hash_short_path(path)), ignored));
}

std::string get_local_directory_name(const std::string& parent_path) {
  return fmt::format("local-{:016x}", hash_short_path(parent_path));
}

}  // namespace

LegacyHistories::LegacyHistories(Path directory) : directory_(std::move(directory)) {
  for (const auto& [name, kind] : read_directory(directory_))
    has_links_ |= name == "published" || name.starts_with("local-");
  const Descriptor file(open((directory_.parent_path() / "created-outputs").c_str(), O_RDONLY | O_CLOEXEC));
  const std::string bytes = file.get() < 0 ? "" : read_bytes(file);
  std::array<Creation, 2> pair;
  for (std::size_t offset = 0; offset + sizeof pair <= bytes.size(); offset += sizeof pair) {
    std::memcpy(pair.data(), &bytes[offset], sizeof pair);
    creations_[pair[0].path_hash] = pair;
  }
}

bool LegacyHistories::is_local_directory(const std::string& parent_path) const {
  return has_links_ && exists(directory_ / get_local_directory_name(parent_path));
}

PathHistory LegacyHistories::read_history(const std::string& path, const std::string& parent_path) const {
  PathHistory history;
  if (has_links_) {
    Publication hashed;
    PositionRange range;
    if (bool is_delivered = false;
        read_legacy_link(directory_ / "published", path) >> range.first >> range.last >> hashed.hash >> is_delivered) {
      history.hashed_positions = range;
      history.publications.push_back(
          {is_delivered ? PublicationKind::delivered : PublicationKind::staged, range.last, hashed.hash});
    }
    std::istringstream text = read_legacy_link(directory_ / get_local_directory_name(parent_path), path);
    for (Publication local{PublicationKind::local}; text >> local.position >> local.epoch >> local.hash;)
      history.publications.push_back(local);
  }
  if (const auto pair = creations_.find(hash_short_path(path)); pair != creations_.end()) {
    for (const auto& [path_hash, time, origin] : pair->second) {
      const PublicationKind kind = time == INT64_MIN ? PublicationKind::program : PublicationKind::restored;
      history.publications.push_back({kind, origin.position - 1, 0, origin.epoch, time});
      history.creation_position = origin.position - 1;
    }
  }
  std::istringstream text = has_links_ ? read_legacy_link(directory_ / "local-creations", path) : std::istringstream();
  if (Publication local{PublicationKind::local}; text >> local.position) {
    history.creation_position = local.position;
    history.is_local_creation = true;
    while (text >> local.modification_time) history.publications.push_back(local);
  }
  return history;
}

}  // namespace reprise::files
