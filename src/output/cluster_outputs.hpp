#pragma once

#include <memory>

#include "checkpoint/storage.hpp"
#include "output/output_service.hpp"

namespace reprise {

/// The output service of a node in a run. docs/output-files.md describes the locations. Sets `options.outputs`, through
/// which the StorageClient that is then created from `options` includes the files in its checkpoints.
///
/// `epoch_token` must be equal on the nodes of the epoch, and differ from that of other runs. `history_id` must be
/// equal in all epochs of the run, also after a resume. See ProgramConfig for `command_ids`.
std::shared_ptr<OutputService> create_cluster_output_service(Platform& platform, StorageClientOptions& options,
                                                             OutputLocation location, std::uint64_t epoch_token,
                                                             const std::string& history_id = {},
                                                             const std::vector<std::string>& command_ids = {});

}  // namespace reprise
