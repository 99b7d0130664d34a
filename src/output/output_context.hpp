#pragma once

#include "checkpoint/job_queue.hpp"
#include "checkpoint/storage.hpp"
#include "output/output_service.hpp"
#include "output/sharing_detector.hpp"
#include "output/temporary_directories.hpp"

namespace reprise::output {

/// What the components of one node's output service have in common. It outlives them.
struct OutputContext {
  Platform& platform;
  const StorageClientOptions options;
  const OutputLocation location;
  const std::uint64_t epoch_token;
  const std::vector<std::string> lineage_ids;
  const storage::JobQueue::FailureHandler handle_failure;

  Disk& disk = platform.get_disk();
  const Path node_directory = options.staging_directory.parent_path();
  TemporaryDirectories directories{platform,      node_directory, options.credentials.run_id,
                                   options.epoch, epoch_token,    lineage_ids};
  SharingDetector detector{platform, options, directories};

  bool is_shared(const std::string& final_path, const Path& target) {
    return location == OutputLocation::shared || detector.is_shared(final_path, target);
  }
};

}  // namespace reprise::output
