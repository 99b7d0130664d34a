#pragma once

#include <atomic>

namespace reprise {

/// Called before and after each dlclose().
using UnloadHook = std::atomic<void (*)()>;
/// The UnloadHook that the preloaded library exports.
inline constexpr const char* unload_hook_symbol = "reprise_unload_hook";

/// Called before dlopen() loads a file that the run has written, with the path that the loader gets.
using GeneratedLibraryHook = std::atomic<void (*)(const char* path)>;
inline constexpr const char* generated_library_hook_symbol = "reprise_generated_library_hook";

}  // namespace reprise
