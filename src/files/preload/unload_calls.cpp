// Keeps a library from leaving the process before the run has recorded it.
#include <fcntl.h>
#include <link.h>
#include <unistd.h>

#include <cerrno>

#include "files/preload/server_calls.hpp"
#include "identity/unload_hook.hpp"

extern "C" {

reprise::UnloadHook reprise_unload_hook = nullptr;

int dlclose(void* handle) noexcept {
  const int previous_error = errno;
  const auto hook = reprise_unload_hook.load();
  if (hook != nullptr) {
    hook();
  } else if (link_map* library = nullptr;
             reprise::files::is_intercepting() && dlinfo(handle, RTLD_DI_LINKMAP, &library) == 0) {
    // Without a runtime in this process, the library counts as an input.
    if (const int descriptor = open(library->l_name, O_RDONLY | O_CLOEXEC); descriptor >= 0) close(descriptor);
  }
  const int result = REPRISE_NEXT(dlclose)(handle);
  if (hook != nullptr) hook();
  errno = previous_error;
  return result;
}
}
