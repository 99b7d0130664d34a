// The functions that list or enter a directory. A listing comes from the server, sorted by name. The C library's own
// traversals call its internal functions, so they are built here from the interposed ones.
#include <dirent.h>
#include <fts.h>
#include <ftw.h>
#include <glob.h>
#include <link.h>
#include <search.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <bit>
#include <cstddef>
#include <cstdio>
#include <cstdlib>
#include <new>
#include <span>
#include <string_view>

#include "files/preload/server_calls.hpp"

// These are null unless the process has started with CPython.
extern "C" {
// NOLINTBEGIN(readability-identifier-naming)
[[gnu::weak]] void* PyGILState_GetThisThreadState();
[[gnu::weak]] int PyGILState_Ensure();
[[gnu::weak]] void PyGILState_Release(int state);
[[gnu::weak]] void* PyEval_GetGlobals();
[[gnu::weak]] void* PyDict_GetItemString(void* dictionary, const char* key);
[[gnu::weak]] const char* PyUnicode_AsUTF8(void* text);
[[gnu::weak]] void PyErr_Clear();
// NOLINTEND(readability-identifier-naming)
}

using namespace reprise::files;

namespace {

/// The entries of an open directory stream. Listings form a list that only grows, so that it needs no lock.
struct Listing {
  std::atomic<DIR*> stream;  ///< Null if this object is unused.
  Listing* next = nullptr;
  char* records = nullptr;  ///< Null if the C library lists the directory.
  std::size_t size = 0;
  std::size_t offset = 0;
};

std::atomic<Listing*> first_listing = nullptr;

Listing* find_listing(DIR* stream) {
  Listing* listing = first_listing;
  while (listing != nullptr && listing->stream != stream) listing = listing->next;
  return listing;
}

Listing* allocate_listing(DIR* stream) {
  while (Listing* listing = find_listing(nullptr)) {
    if (DIR* unused = nullptr; listing->stream.compare_exchange_strong(unused, stream)) return listing;
  }
  void* memory = std::malloc(sizeof(Listing));
  if (memory == nullptr) std::abort();
  auto* listing = new (memory) Listing{stream, first_listing};
  while (!first_listing.compare_exchange_weak(listing->next, listing)) continue;
  return listing;
}

/// Whether the code at `return_address` is CPython, and lists a directory to find modules.
bool is_python_import(void* return_address) {
  const auto is_in_python = [](dl_phdr_info* object, std::size_t, void* caller) -> int {
    return std::ranges::any_of(std::span(object->dlpi_phdr, object->dlpi_phnum), [&](const auto& segment) {
      const auto contains = [&](auto* address) {
        return reinterpret_cast<std::uintptr_t>(address) - object->dlpi_addr - segment.p_vaddr < segment.p_memsz;
      };
      return segment.p_type == PT_LOAD && contains(caller) && contains(&PyEval_GetGlobals);
    });
  };
  // Another library may hold a lock for which the owner of the GIL waits.
  if (&PyEval_GetGlobals == nullptr || dl_iterate_phdr(is_in_python, return_address) == 0 ||
      PyGILState_GetThisThreadState() == nullptr)
    return false;
  const int previous_error = errno;
  const int state = PyGILState_Ensure();
  void* globals = PyEval_GetGlobals();
  void* name = globals != nullptr ? PyDict_GetItemString(globals, "__name__") : nullptr;
  const char* text = name != nullptr ? PyUnicode_AsUTF8(name) : "";
  if (text == nullptr) PyErr_Clear();
  const std::string_view module = text != nullptr ? text : "";
  const bool is_import = module.starts_with("_frozen_importlib") || module.starts_with("importlib") ||
                         module.ends_with("importlib_metadata") || module == "pkg_resources" || module == "site";
  PyGILState_Release(state);
  errno = previous_error;
  return is_import;
}

/// Returns null, and sets errno, after an error.
Listing* load_listing(DIR* stream, bool is_import = false) {
  const ServerCall reply(Operation::list_directory, {dirfd(stream), "."},
                         static_cast<int>(syscall(SYS_fcntl, dirfd(stream), F_GETFL)) | (is_import ? O_NOCTTY : 0));
  if (reply.get_result() != 0) return nullptr;
  // A sanitizer would see a use of the descriptor, but not its closing.
  void* records = reply.is_direct()
                      ? nullptr
                      : std::bit_cast<void*>(syscall(SYS_mmap, nullptr, reply.value, PROT_READ | PROT_WRITE,
                                                     MAP_PRIVATE, reply.descriptor, 0L));
  if (records == MAP_FAILED) return nullptr;
  Listing* listing = allocate_listing(stream);
  listing->records = static_cast<char*>(records);
  listing->size = reply.value;
  listing->offset = 0;
  for (auto* entry = static_cast<dirent*>(records); entry != nullptr && entry->d_reclen != 0;
       entry = reinterpret_cast<dirent*>(listing->records + entry->d_off))
    entry->d_ino = translate_inode(entry->d_ino);
  return listing;
}

void release_listing(DIR* stream) {
  Listing* listing = stream != nullptr ? find_listing(stream) : nullptr;
  if (listing == nullptr) return;
  if (listing->records != nullptr) munmap(listing->records, listing->size);
  listing->stream = nullptr;
}

int is_proper_entry(const dirent* entry) {
  return std::strcmp(entry->d_name, ".") != 0 && std::strcmp(entry->d_name, "..") != 0 ? 1 : 0;
}

/// The directories that nftw() has reported. Symbolic links may lead to one of them again.
class VisitedDirectories {
 public:
  VisitedDirectories() = default;
  VisitedDirectories(const VisitedDirectories&) = delete;
  ~VisitedDirectories() { tdestroy(root_, std::free); }

  /// Returns false if `id` has been added before.
  bool add_directory(FileId id) {
    const auto compare = [](const void* left, const void* right) { return std::memcmp(left, right, sizeof(FileId)); };
    if (tfind(&id, &root_, compare) != nullptr) return false;
    void* memory = std::malloc(sizeof id);
    if (memory == nullptr || tsearch(new (memory) FileId(id), &root_, compare) == nullptr) std::abort();
    return true;
  }

 private:
  void* root_ = nullptr;
};

template <class Visit>
int walk_entry(const char* path, int flags, int level, dev_t parent_device, VisitedDirectories& directories,
               const Visit& visit) {
  const char* separator = std::strrchr(path, '/');
  FTW position{separator == nullptr ? 0 : static_cast<int>(separator + 1 - path), level};
  struct stat status {};
  if (((flags & FTW_PHYS) != 0 ? lstat(path, &status) : stat(path, &status)) != 0) {
    if (lstat(path, &status) == 0) return visit(path, &status, FTW_SLN, &position);
    return level == 0 ? -1 : visit(path, &status, FTW_NS, &position);
  }
  if ((flags & FTW_MOUNT) != 0 && level != 0 && parent_device != status.st_dev) return 0;
  if (!S_ISDIR(status.st_mode)) return visit(path, &status, S_ISLNK(status.st_mode) ? FTW_SL : FTW_F, &position);
  if ((flags & FTW_PHYS) == 0 && !directories.add_directory({status.st_dev, status.st_ino})) return 0;
  if (access(path, R_OK) != 0) return visit(path, &status, FTW_DNR, &position);
  int result = (flags & FTW_DEPTH) == 0 ? visit(path, &status, FTW_D, &position) : 0;
  if (result != 0) return result;

  const bool has_actions = (flags & FTW_ACTIONRETVAL) != 0;
  dirent** entries = nullptr;
  const int entry_count = scandir(path, &entries, is_proper_entry, nullptr);
  for (int index = 0; index < entry_count; std::free(entries[index++])) {
    if (result != 0) continue;
    char* child = nullptr;
    if (asprintf(&child, std::string_view(path).ends_with('/') ? "%s%s" : "%s/%s", path, entries[index]->d_name) < 0)
      std::abort();
    result = walk_entry(child, flags, level + 1, status.st_dev, directories, visit);
    if (has_actions && result == FTW_SKIP_SUBTREE) result = 0;
    std::free(child);
  }
  std::free(static_cast<void*>(entries));
  if (has_actions && result == FTW_SKIP_SIBLINGS) result = 0;
  return result == 0 && (flags & FTW_DEPTH) != 0 ? visit(path, &status, FTW_DP, &position) : result;
}

/// As the C library does, this ignores the trailing slashes of `root`.
template <class Visit>
int walk_tree(const char* root, int flags, const Visit& visit) {
  std::size_t length = std::strlen(root);
  while (length > 1 && root[length - 1] == '/') --length;
  char* path = strndup(root, length);
  if (path == nullptr) return -1;
  VisitedDirectories directories;
  const int result = walk_entry(path, flags, 0, 0, directories, visit);
  std::free(path);
  return result;
}

}  // namespace

extern "C" {

DIR* opendir(const char* path) {
  ServerCall reply(Operation::open, {AT_FDCWD, path}, O_RDONLY | O_DIRECTORY);
  if (reply.is_direct()) {
    DIR* stream = REPRISE_NEXT(opendir)(reply.get_path());
    // A link may lead into the view, where O_NONBLOCK hides the inode numbers of a large directory.
    if (stream != nullptr) syscall(SYS_fcntl, dirfd(stream), F_SETFL, 0);
    return stream;
  }
  DIR* stream = reply.get_result() == 0 ? fdopendir(reply.descriptor) : nullptr;
  if (stream != nullptr) reply.descriptor = -1;
  return stream;
}

dirent* readdir(DIR* stream) {
  Listing* listing = find_listing(stream);
  if (listing == nullptr && !is_intercepting()) return REPRISE_NEXT(readdir)(stream);
  if (listing == nullptr) listing = load_listing(stream, is_python_import(__builtin_return_address(0)));
  if (listing == nullptr) return nullptr;
  if (listing->records == nullptr) return REPRISE_NEXT(readdir)(stream);
  auto* entry = reinterpret_cast<dirent*>(listing->records + listing->offset);
  listing->offset += entry->d_reclen;
  return entry->d_reclen != 0 ? entry : nullptr;
}
REPRISE_ALIAS(readdir64, readdir);

int readdir_r(DIR* stream, dirent* buffer, dirent** result) {
  const int previous_error = std::exchange(errno, 0);
  const dirent* entry = readdir(stream);
  *result = entry != nullptr ? buffer : nullptr;
  if (entry != nullptr) std::memcpy(buffer, entry, offsetof(dirent, d_name) + std::strlen(entry->d_name) + 1);
  const int error = std::exchange(errno, previous_error);
  return entry != nullptr ? 0 : error;
}
REPRISE_ALIAS(readdir64_r, readdir_r);

long telldir(DIR* stream) noexcept {
  const Listing* listing = find_listing(stream);
  return listing != nullptr && listing->records != nullptr ? listing->offset : REPRISE_NEXT(telldir)(stream);
}

void seekdir(DIR* stream, long offset) noexcept {
  Listing* listing = find_listing(stream);
  if (listing == nullptr || listing->records == nullptr) return REPRISE_NEXT(seekdir)(stream, offset);
  listing->offset = offset;
}

void rewinddir(DIR* stream) noexcept {
  release_listing(stream);
  REPRISE_NEXT(rewinddir)(stream);
}

int closedir(DIR* stream) {
  release_listing(stream);
  return REPRISE_NEXT(closedir)(stream);
}

int scandirat(int directory, const char* path, dirent*** result, int (*is_selected)(const dirent*),
              int (*compare)(const dirent**, const dirent**)) {
  if (!is_intercepting()) return REPRISE_NEXT(scandirat)(directory, path, result, is_selected, compare);
  const int descriptor = openat(directory, path, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return -1;
  DIR* stream = fdopendir(descriptor);
  if (stream == nullptr) std::abort();
  dirent** entries = nullptr;
  int entry_count = 0;
  while (const dirent* entry = readdir(stream)) {
    if (is_selected != nullptr && is_selected(entry) == 0) continue;
    entries = static_cast<dirent**>(reallocarray(static_cast<void*>(entries), entry_count + 1, sizeof(void*)));
    void* copy = std::malloc(entry->d_reclen);
    if (entries == nullptr || copy == nullptr) std::abort();
    entries[entry_count++] = static_cast<dirent*>(std::memcpy(copy, entry, entry->d_reclen));
  }
  closedir(stream);
  if (compare != nullptr) {
    std::sort(entries, entries + entry_count,
              [&](const dirent* left, const dirent* right) { return compare(&left, &right) < 0; });
  }
  *result = entries;
  return entry_count;
}
REPRISE_ALIAS(scandirat64, scandirat);

int scandir(const char* path, dirent*** result, int (*is_selected)(const dirent*),
            int (*compare)(const dirent**, const dirent**)) {
  if (!is_intercepting()) return REPRISE_NEXT(scandir)(path, result, is_selected, compare);
  return scandirat(AT_FDCWD, path, result, is_selected, compare);
}
REPRISE_ALIAS(scandir64, scandir);

// The descriptor's offset is that in the server's list.
ssize_t getdents64(int descriptor, void* buffer, size_t size) noexcept {
  const ServerCall reply(Operation::list_directory, {descriptor, "."});
  if (reply.is_direct() || reply.error != 0) return syscall(SYS_getdents64, descriptor, buffer, size);
  const off_t offset = lseek(descriptor, 0, SEEK_CUR);
  std::size_t used_size = 0;
  for (dirent64 record{};
       pread(reply.descriptor, &record, sizeof record, offset + used_size) > 0 && record.d_reclen != 0;
       used_size += record.d_reclen) {
    if (record.d_reclen > size - used_size) {
      if (used_size != 0) break;
      errno = EINVAL;
      return -1;
    }
    record.d_ino = translate_inode(record.d_ino);
    std::memcpy(static_cast<char*>(buffer) + used_size, &record, record.d_reclen);
  }
  return lseek(descriptor, offset + used_size, SEEK_SET) < 0 ? -1 : static_cast<ssize_t>(used_size);
}

ssize_t getdirentries(int descriptor, char* buffer, size_t size, off_t* offset) noexcept {
  *offset = lseek(descriptor, 0, SEEK_CUR);
  return getdents64(descriptor, buffer, size);
}
REPRISE_ALIAS(getdirentries64, getdirentries);

int glob(const char* pattern, int flags, int (*handle_error)(const char*, int), glob_t* result) noexcept {
  if (is_intercepting() && (flags & GLOB_ALTDIRFUNC) == 0) {
    flags |= GLOB_ALTDIRFUNC;
    result->gl_opendir = [](const char* path) -> void* { return opendir(path); };
    result->gl_readdir = [](void* stream) { return readdir(static_cast<DIR*>(stream)); };
    result->gl_closedir = [](void* stream) { closedir(static_cast<DIR*>(stream)); };
    result->gl_stat = stat;
    result->gl_lstat = lstat;
  }
  return REPRISE_NEXT(glob)(pattern, flags, handle_error, result);
}
REPRISE_ALIAS(glob64, glob);

int nftw(const char* root, int (*visit)(const char*, const struct stat*, int, FTW*), int descriptor_limit, int flags) {
  if (!is_intercepting()) return REPRISE_NEXT(nftw)(root, visit, descriptor_limit, flags);
  const int start_directory = (flags & FTW_CHDIR) != 0 ? REPRISE_NEXT(open)(".", O_PATH | O_CLOEXEC) : -1;
  const int result = walk_tree(root, flags, [&](const char* path, auto* status, int type, FTW* position) {
    if (start_directory < 0 || position->base == 0) return visit(path, status, type, position);
    char* parent = strndup(path, position->base);
    const int visit_result = chdir(parent) == 0 ? visit(path, status, type, position) : -1;
    std::free(parent);
    return fchdir(start_directory) == 0 ? visit_result : -1;
  });
  if (start_directory >= 0) close(start_directory);
  return (flags & FTW_ACTIONRETVAL) != 0 && (result == FTW_SKIP_SUBTREE || result == FTW_SKIP_SIBLINGS) ? 0 : result;
}
REPRISE_ALIAS(nftw64, nftw);

int ftw(const char* root, int (*visit)(const char*, const struct stat*, int), int descriptor_limit) {
  if (!is_intercepting()) return REPRISE_NEXT(ftw)(root, visit, descriptor_limit);
  return walk_tree(root, 0, [&](const char* path, auto* status, int type, FTW*) {
    return visit(path, status, type == FTW_SLN ? FTW_NS : type);
  });
}
REPRISE_ALIAS(ftw64, ftw);

FTS* fts_open(char* const* roots, int options, int (*compare)(const FTSENT**, const FTSENT**)) {
  for (char* const* root = roots; *root != nullptr; ++root) {
    if (ServerCall(Operation::traverse_tree, {AT_FDCWD, *root}).get_result() != 0) return nullptr;
  }
  return REPRISE_NEXT(fts_open)(roots, options, compare);
}
REPRISE_ALIAS(fts64_open, fts_open);

int chdir(const char* path) noexcept {
  const ServerCall reply(Operation::locate, {AT_FDCWD, path});
  if (reply.get_result() != 0) return -1;
  prepare_context_change(ContextPart::directory);
  return REPRISE_NEXT(chdir)(reply.get_path());
}

char* getcwd(char* buffer, size_t size) noexcept {
  ServerCall reply(Operation::get_working_directory, {AT_FDCWD, "."});
  if (reply.is_direct() || reply.error != 0) return REPRISE_NEXT(getcwd)(buffer, size);
  reply.text[std::max<std::size_t>(1, std::strlen(reply.text.data()) - std::strlen("/."))] = '\0';
  const std::size_t path_size = std::strlen(reply.get_path()) + 1;
  if (size < path_size && (buffer != nullptr || size != 0)) {
    errno = ERANGE;
    return nullptr;
  }
  void* result = buffer != nullptr ? buffer : std::malloc(std::max(size, path_size));
  return static_cast<char*>(result != nullptr ? std::memcpy(result, reply.get_path(), path_size) : nullptr);
}
char* __getcwd_chk(char* buffer, size_t size, size_t buffer_size) {  // NOLINT(readability-identifier-naming)
  return getcwd(buffer, std::min(size, buffer_size));
}
char* get_current_dir_name() noexcept { return getcwd(nullptr, 0); }
}
