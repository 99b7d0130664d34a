// A process reads a shared mapping without any call. When a copy replaces the file, the process that is about to write
// therefore has the others interrupted by `remapping_signal`, and waits until they have mapped the copy.
#pragma once

#include "files/protocol.hpp"

namespace reprise::files {

/// Code outside tasks has made a shared read-only mapping of `descriptor`.
void install_remapping_handler(int descriptor);
/// `reply` is that to Operation::find_replacement.
void redirect_mappings(const ReceivedReply& reply);
/// Returns when the other processes of the program have redirected their mappings of all replaced files.
void wait_for_remapping();

}  // namespace reprise::files
