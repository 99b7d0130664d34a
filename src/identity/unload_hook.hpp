#pragma once

#include <atomic>

namespace reprise {

/// Called before and after each dlclose().
using UnloadHook = std::atomic<void (*)()>;
/// The UnloadHook that the preloaded library exports.
inline constexpr const char* unload_hook_symbol = "reprise_unload_hook";

}  // namespace reprise
