#pragma once

#include <string>

namespace reprise::cli {

/// Throws std::invalid_argument if `checkpoint_directory` lies in a network file system that /etc/fstab lists, and that
/// is not mounted. The directory would then be on the local disk, which a run on one machine cannot detect otherwise.
void check_network_mount(const std::string& checkpoint_directory);

}  // namespace reprise::cli
