#pragma once

#include <optional>

#include "output/output_record.hpp"

namespace reprise::output {

/// Tells a delivered file that the user has removed from one that is missing because this is another disk, or an older
/// state of it. The node's directory holds a random token and a counter, and the catalog holds their values after each
/// file's delivery, and the id of its file system.
class DeliveryLog {
 public:
  DeliveryLog(Platform& platform, const Path& node_directory);

  /// Continues the log on this disk, unless the disk has lost one of `marks`.
  void resume_log(const std::vector<storage::DeliveryMark>& marks);
  [[nodiscard]] bool has_mark(const storage::DeliveryMark& mark) const { return mark.disk_token == mark_.disk_token; }
  /// Whether this disk has ever written a mark.
  [[nodiscard]] bool has_deliveries() const { return mark_.sequence != 0; }
  /// Returns a mark for the files that are durable now, or nothing if the disk is full or failing.
  std::optional<storage::DeliveryMark> write_mark();
  /// Returns the id of the file system that has, or would have, the output `path`. It is never 0.
  [[nodiscard]] std::uint64_t identify_file_system(const Path& path) const;
  /// A `file_system_id` of 0 matches every file system.
  [[nodiscard]] bool is_on_file_system(const Path& path, std::uint64_t file_system_id) const {
    return file_system_id == 0 || file_system_id == identify_file_system(path);
  }

 private:
  Disk& disk_;
  Path path_;
  storage::DeliveryMark mark_;
};

}  // namespace reprise::output
