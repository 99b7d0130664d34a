#pragma once

#include "supervision/agent_link.hpp"

namespace reprise {

/// Returns a service that only reads the metadata and the wait log of `config.resume_record`. Returns null if they are
/// unavailable, as after the acknowledgement of the next checkpoint. A later read throws Error instead of waiting.
std::shared_ptr<ResumeReader> open_followed_checkpoint(Platform& platform, const ProgramConfig& config);

}  // namespace reprise
