// The dynamic loader opens libraries without the C library. ProgramIdentity compares and pins those of the process
// with the runtime. Those of any other process become inputs when it starts, and those of dlopen() when it exits.
#include <link.h>

#include "files/preload/server_calls.hpp"

namespace reprise::files {
namespace {

int initial_object_count = 0;

/// An upgrade of Reprise, and of the libraries that it needs, does not change a program.
int is_runtime_library(dl_phdr_info* object, std::size_t /*size*/, void* /*data*/) {
  return std::strstr(object->dlpi_name, "/libreprise.so") != nullptr ? 1 : 0;
}

/// Returns the number of loaded objects. `flags` are those of Operation::record_library.
int record_libraries(int first_index, int flags) {
  if (get_runtime_hooks() != nullptr || dl_iterate_phdr(is_runtime_library, nullptr) != 0) return 0;
  struct Progress {
    int first_index, flags, index;
  } progress{first_index, flags, 0};
  const auto record_library = [](dl_phdr_info* object, std::size_t /*size*/, void* data) {
    Progress& state = *static_cast<Progress*>(data);
    if (state.index++ >= state.first_index && std::strchr(object->dlpi_name, '/') != nullptr &&
        std::strstr(object->dlpi_name, "/libreprise-") == nullptr)
      const ServerCall reply(Operation::record_library, {AT_FDCWD, object->dlpi_name}, state.flags);
    return 0;
  };
  dl_iterate_phdr(record_library, &progress);
  return progress.index;
}

[[gnu::constructor]] void record_initial_libraries() { initial_object_count = record_libraries(0, 1); }
[[gnu::destructor]] void record_later_libraries() { record_libraries(initial_object_count, 0); }

}  // namespace
}  // namespace reprise::files
