// The dynamic loader opens libraries without the C library. ProgramIdentity compares and pins those of the process
// with the runtime. Those of any other process become inputs when it exits, since only then is it known to have none.
#include <link.h>

#include "files/preload/server_calls.hpp"

namespace reprise::files {
namespace {

/// An upgrade of Reprise, and of the libraries that it needs, does not change a program.
int is_runtime_library(dl_phdr_info* object, std::size_t /*size*/, void* /*data*/) {
  return std::strstr(object->dlpi_name, "/libreprise.so") != nullptr ? 1 : 0;
}

int record_library(dl_phdr_info* object, std::size_t /*size*/, void* /*data*/) {
  if (std::strchr(object->dlpi_name, '/') != nullptr && std::strstr(object->dlpi_name, "/libreprise-") == nullptr)
    const ServerCall reply(Operation::record_library, {AT_FDCWD, object->dlpi_name});
  return 0;
}

[[gnu::destructor]] void record_libraries() {
  if (get_runtime_hooks() == nullptr && dl_iterate_phdr(is_runtime_library, nullptr) == 0)
    dl_iterate_phdr(record_library, nullptr);
}

}  // namespace
}  // namespace reprise::files
