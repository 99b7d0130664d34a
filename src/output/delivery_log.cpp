#include "output/delivery_log.hpp"

#include <xxhash.h>

#include <algorithm>
#include <sstream>
#include <system_error>

#include "checkpoint/temporary_files.hpp"

namespace reprise::output {

DeliveryLog::DeliveryLog(Platform& platform, const Path& node_directory)
    : disk_(platform.get_disk()),
      path_(node_directory / "delivered-outputs"),
      mark_{storage::generate_token(platform)} {}

void DeliveryLog::resume_log(const std::vector<storage::DeliveryMark>& marks) {
  storage::DeliveryMark stored;
  try {
    if (!(std::istringstream(read_file(disk_, path_)) >> stored.disk_token >> stored.sequence)) return;
  } catch (const std::system_error&) {
    return;
  }
  const bool is_rolled_back = std::ranges::any_of(marks, [&](const storage::DeliveryMark& mark) {
    return mark.disk_token == stored.disk_token && mark.sequence > stored.sequence;
  });
  if (!is_rolled_back) mark_ = stored;
}

std::optional<storage::DeliveryMark> DeliveryLog::write_mark() {
  try {
    write_file_atomically(disk_, path_, fmt::format("{} {}\n", mark_.disk_token, ++mark_.sequence));
    return mark_;
  } catch (const std::system_error&) {
    return std::nullopt;
  }
}

std::uint64_t DeliveryLog::identify_file_system(const Path& path) const {
  const MountIdentity mount = disk_.identify_mount(path);
  // The token identifies its own file system, and follows a case that is moved to another one.
  const std::string volume = mount == disk_.identify_mount(path_) ? "" : mount.volume;
  return XXH3_64bits(volume.data(), volume.size()) | 1U;
}

}  // namespace reprise::output
