#pragma once

#include <string>

#include "cluster/process_config.hpp"
#include "platform/disk.hpp"

namespace reprise::cluster {

/// Writes a certificate for `host` into `directory`, signed by an authority whose key is derived from `secret`. Nodes
/// with the same secret therefore trust each other without exchanging files.
TlsFiles write_certificates(const std::string& secret, const std::string& host, const Path& directory);

}  // namespace reprise::cluster
