#include "output/hdf5_files.hpp"

#include <absl/cleanup/cleanup.h>
#include <dlfcn.h>
#include <link.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <string>
#include <vector>

namespace reprise::output {
namespace {

// From the interface of HDF5 1.10 and later, which libreprise does not link.
using ObjectId = std::int64_t;
constexpr ObjectId all_files = 0x1f;
constexpr unsigned file_dataset_and_group_types = 0x7;
constexpr int local_scope = 0;

/// The signature is at offset 0, or follows a user block whose size is a power of two from 512 on.
bool has_hdf5_signature(int descriptor) {
  constexpr std::array<char, 8> signature{'\x89', 'H', 'D', 'F', '\r', '\n', '\x1a', '\n'};
  std::array<char, signature.size()> bytes{};
  for (off_t offset = 0; pread(descriptor, bytes.data(), bytes.size(), offset) == std::ssize(bytes);
       offset = std::max<off_t>(2 * offset, 512)) {
    if (bytes == signature) return true;
  }
  return false;
}

std::vector<std::string> list_hdf5_libraries() {
  std::vector<std::string> paths;
  dl_iterate_phdr(
      [](dl_phdr_info* library, std::size_t, void* result) {
        if (std::string_view(library->dlpi_name).find("/libhdf5") != std::string_view::npos)
          static_cast<std::vector<std::string>*>(result)->emplace_back(library->dlpi_name);
        return 0;
      },
      &paths);
  return paths;
}

/// Returns -1, as HDF5 does for a failure, if `library` lacks the function `name`.
template <class Result, class... Arguments>
Result call_function(void* library, const char* name, Arguments... arguments) {
  const auto function = reinterpret_cast<Result (*)(Arguments...)>(dlsym(library, name));
  return function != nullptr ? function(arguments...) : -1;
}

/// Other tasks may be inside `library`.
bool can_call_library(void* library) {
  unsigned major = 0, minor = 0, release = 0;
  unsigned is_thread_safe = 0;  // HDF5 writes a bool or an unsigned.
  return call_function<int>(library, "H5is_library_threadsafe", &is_thread_safe) >= 0 && is_thread_safe != 0 &&
         call_function<int>(library, "H5get_libversion", &major, &minor, &release) >= 0 && (major > 1 || minor >= 10);
}

bool flush_file(void* library, const std::filesystem::path& path) {
  // An open dataset or group keeps its file open.
  const auto max_count = call_function<ssize_t>(library, "H5Fget_obj_count", all_files, file_dataset_and_group_types);
  if (max_count <= 0) return true;
  std::vector<ObjectId> ids(max_count);
  const auto count = call_function<ssize_t>(library, "H5Fget_obj_ids", all_files, file_dataset_and_group_types,
                                            ids.size(), ids.data());
  ids.resize(std::max<ssize_t>(count, 0));
  for (const ObjectId id : ids) {
    std::array<char, PATH_MAX> name{};
    if (call_function<int>(library, "H5Iis_valid", id) > 0 &&
        call_function<ssize_t>(library, "H5Fget_name", id, name.data(), name.size()) > 0 && name.data() == path)
      return call_function<int>(library, "H5Fflush", id, local_scope) >= 0;
  }
  return true;
}

}  // namespace

bool flush_hdf5_file(int descriptor, const std::filesystem::path& path) {
  // The program may hold the library's lock while it waits for a task that does not use HDF5.
  if (!has_hdf5_signature(descriptor)) return true;
  for (const std::string& library_path : list_hdf5_libraries()) {
    void* library = dlopen(library_path.c_str(), RTLD_LAZY | RTLD_NOLOAD);
    if (library == nullptr) continue;
    const absl::Cleanup cleanup = [library] { dlclose(library); };
    if (can_call_library(library) && !flush_file(library, path)) return false;
  }
  return true;
}

}  // namespace reprise::output
