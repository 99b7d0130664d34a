// An rtld-audit(7) library that makes the dynamic loader open the pinned copy of each file. An agent sets LD_AUDIT only
// after an original has changed. The loader gives it a namespace of its own, so it uses nothing but libc.
#include <link.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <cstring>

#include "identity/audit/pin_variable.hpp"

namespace {

using PathBuffer = std::array<char, PATH_MAX>;

/// Returns the pinned copy of `path`, or else the original. The loader may keep the result, so it is never freed.
char* find_pinned_path(const char* path) {
  const char* directory = std::getenv(reprise::pin_directory_variable);
  if (directory == nullptr || std::strchr(path, '/') == nullptr) return const_cast<char*>(path);
  // $ORIGIN of a pinned file is within the pin directory.
  if (std::strncmp(path, directory, std::strlen(directory)) == 0) path += std::strlen(directory);
  PathBuffer working_directory{};
  if (path[0] != '/' && getcwd(working_directory.data(), working_directory.size()) == nullptr)
    return const_cast<char*>(path);
  char* copy = nullptr;
  if (asprintf(&copy, "%s%s%s%s", directory, working_directory.data(), path[0] == '/' ? "" : "/", path) < 0)
    std::abort();
  if (access(copy, R_OK) == 0) return copy;
  std::free(copy);
  return const_cast<char*>(path);
}

/// Replaces a rebuilt executable that a wrapper script has started.
[[gnu::constructor]] void execute_pinned_program(int /*argument_count*/, char** arguments, char** variables) {
  PathBuffer path{};
  if (readlink("/proc/self/exe", path.data(), path.size() - 1) < 0) return;
  const char* copy = find_pinned_path(path.data());
  struct stat own_status {};
  struct stat copy_status {};
  if (stat(path.data(), &own_status) != 0 || stat(copy, &copy_status) != 0) return;
  if (own_status.st_size != copy_status.st_size || own_status.st_mtim.tv_sec != copy_status.st_mtim.tv_sec ||
      own_status.st_mtim.tv_nsec != copy_status.st_mtim.tv_nsec) {
    execve(copy, arguments, variables);
  }
}

}  // namespace

extern "C" {

[[gnu::visibility("default")]] unsigned la_version(unsigned version) { return version; }

[[gnu::visibility("default")]] char* la_objsearch(const char* name, uintptr_t* /*cookie*/, unsigned /*flag*/) {
  return find_pinned_path(name);
}
}
