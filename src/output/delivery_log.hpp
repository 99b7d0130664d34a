#pragma once

#include <optional>

#include "output/output_record.hpp"

namespace reprise::output {

/// Tells a delivered file that the user has removed from one that is missing because this is another disk, or an older
/// state of it. The node's directory holds a random token and a counter, and the catalog holds their values after each
/// file's delivery.
class DeliveryLog {
 public:
  DeliveryLog(Platform& platform, const Path& node_directory);

  /// Continues the log on this disk, unless the disk has lost one of `marks`.
  void resume_log(const std::vector<storage::DeliveryMark>& marks);
  [[nodiscard]] bool has_mark(const storage::DeliveryMark& mark) const { return mark.disk_token == mark_.disk_token; }
  /// Returns a mark for the files that are durable now, or nothing if the disk is full or failing.
  std::optional<storage::DeliveryMark> write_mark();

 private:
  Disk& disk_;
  Path path_;
  storage::DeliveryMark mark_;
};

}  // namespace reprise::output
