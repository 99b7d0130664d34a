#include "identity/loaded_code.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <sys/auxv.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <span>
#include <thread>

#include "identity/file_hash.hpp"
#include "identity/math_fingerprint.hpp"
#include "identity/pinned_code.hpp"
#include "identity/unload_hook.hpp"

namespace reprise {
namespace {

using namespace std::chrono_literals;

constexpr const char* executable_link = "/proc/self/exe";
constexpr std::size_t page_bytes = 4096;

struct Mapping {
  std::uintptr_t address = 0;
  std::string name;  ///< Empty for the executable.
  std::vector<ElfW(Phdr)> segments;
  std::uint64_t header_size = 0;
  std::uint64_t header_hash = 0;  ///< Of the first page in memory, which holds the segment table and the build id.
};

std::uint64_t count_loader_events() {
  std::uint64_t count = 0;
  dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t, void* result) {
        *static_cast<std::uint64_t*>(result) = object->dlpi_adds + object->dlpi_subs;
        return 1;
      },
      &count);
  return count;
}

int append_mapping(dl_phdr_info* object, std::size_t /*size*/, void* mappings) {
  Mapping mapping{object->dlpi_addr, object->dlpi_name, {object->dlpi_phdr, object->dlpi_phdr + object->dlpi_phnum}};
  const auto first = std::ranges::find(mapping.segments, PT_LOAD, &ElfW(Phdr)::p_type);
  if (first == mapping.segments.end() || mapping.address + first->p_vaddr == getauxval(AT_SYSINFO_EHDR)) return 0;
  mapping.header_size = std::min<std::uint64_t>(first->p_filesz, page_bytes);
  mapping.header_hash =
      XXH3_64bits(reinterpret_cast<const void*>(mapping.address + first->p_vaddr), mapping.header_size);
  static_cast<std::vector<Mapping>*>(mappings)->push_back(std::move(mapping));
  return 0;
}

/// Leaves out the symbols, the debugging information, the ELF header and the build id, which do not affect results.
std::uint64_t hash_segments(int descriptor, std::span<const ElfW(Phdr)> segments) {
  std::uint64_t hash = 0;
  for (const auto& segment : segments) {
    if (segment.p_type != PT_LOAD) continue;
    const std::uint64_t end = segment.p_offset + segment.p_filesz;
    std::uint64_t offset = std::clamp<std::uint64_t>(sizeof(ElfW(Ehdr)), segment.p_offset, end);
    for (const auto& note : segments) {
      if (note.p_type != PT_NOTE || note.p_offset < offset || note.p_offset + note.p_filesz > end) continue;
      hash = hash_file_range(descriptor, offset, note.p_offset - offset, hash);
      offset = note.p_offset + note.p_filesz;
    }
    hash = hash_file_range(descriptor, offset, end - offset, hash);
  }
  return hash;
}

bool starts_with_any(const std::string& text, std::initializer_list<const char*> prefixes) {
  return std::ranges::any_of(prefixes, [&](const char* prefix) { return text.starts_with(prefix); });
}

CodeFile describe_file(const Descriptor& file, const Path& path) {
  struct stat status {};
  if (file.get() >= 0) fstat(file.get(), &status);
  return {path, status.st_ino, get_modification_time(status)};
}

/// Makes dlclose() scan the loaded code, since the next periodic scan would miss the library.
void watch_unloading(const std::shared_ptr<ProgramIdentity>& identity) {
  // The watching thread keeps it alive. After fork(), its mutex may be locked for ever.
  static ProgramIdentity* const watched_identity = identity.get();
  static const pid_t owner = getpid();
  auto* const hook = static_cast<UnloadHook*>(dlsym(RTLD_DEFAULT, unload_hook_symbol));
  if (hook == nullptr) return;
  *hook = [] {
    try {
      if (getpid() == owner) watched_identity->add_loaded_code();
    } catch (const std::exception&) {  // The next call throws it again.
    }
  };
}

void watch_generated_libraries(const std::shared_ptr<LoadedCode>& code) {
  static LoadedCode* const watched_code = code.get();  // As in watch_unloading().
  static const pid_t owner = getpid();
  auto* const hook = static_cast<GeneratedLibraryHook*>(dlsym(RTLD_DEFAULT, generated_library_hook_symbol));
  if (hook == nullptr) return;
  *hook = [](const char* path) {
    if (getpid() == owner) watched_code->add_generated_library(path);
  };
}

}  // namespace

std::optional<Path> LoadedCode::find_overwritten_file() {
  const std::scoped_lock lock(mutex_);
  for (const auto& [key, object] : objects_) {
    if (object->has_lease ? fcntl(object->file.get(), F_GETLEASE) == F_UNLCK
                          : describe_file(object->file, object->initial_state.path) != object->initial_state)
      return object->path;
  }
  return std::nullopt;
}

std::vector<CodeFile> LoadedCode::list_unleased_files() {
  const std::scoped_lock lock(mutex_);
  std::vector<CodeFile> files;
  for (const auto& [key, object] : objects_) {
    if (object->file.get() >= 0 && !object->has_lease) files.push_back(object->initial_state);
  }
  return files;
}

ComponentHashes LoadedCode::scan_objects() {
  const std::scoped_lock lock(mutex_);
  const std::uint64_t previous_event_count = std::exchange(loader_event_count_, count_loader_events());
  if (loader_event_count_ == previous_event_count) return {};

  std::vector<Mapping> mappings;
  dl_iterate_phdr(append_mapping, &mappings);
  auto previous_objects = std::exchange(objects_, {});
  ComponentHashes components;
  for (const Mapping& mapping : mappings) {
    auto& object = objects_[{mapping.address, mapping.name}] = previous_objects[{mapping.address, mapping.name}];
    if (object) continue;
    const bool is_executable = mapping.name.empty();
    object = std::make_shared<Object>();
    if (generated_paths_.contains(mapping.name)) continue;
    object->path = is_executable ? std::filesystem::read_symlink(executable_link) : absolute(Path(mapping.name));
    const std::string name = is_executable ? "the executable" : object->path.filename().string();
    const bool is_system = !is_executable && starts_with_any(object->path.lexically_normal(),
                                                             {"/lib/", "/lib64/", "/usr/lib/", "/usr/lib64/"});
    if (!is_system) {
      const Path loaded_path = is_executable ? object->path : get_loaded_path(directory_, object->path);
      Descriptor file(open(is_executable ? executable_link : loaded_path.c_str(), O_RDONLY | O_CLOEXEC));
      if (file.get() >= 0 && hash_file_range(file.get(), 0, mapping.header_size, 0) == mapping.header_hash) {
        object->initial_state = describe_file(file, loaded_path);
        object->file = std::move(file);
        std::erase_if(unpinned_objects_, [&](const auto& other) { return other->path == object->path; });
        unpinned_objects_.push_back(object);
      }
    }
    // Installations in different directories are equal. Only a second library of one name is told apart by its path.
    const Path original_path = get_original_path(directory_, object->path).lexically_normal();
    const std::string unique_name =
        paths_.try_emplace(name, original_path).first->second == original_path ? name : original_path.string();
    if (is_system || starts_with_any(name, {"libreprise.", "libreprise-files.", "_reprise."})) {
      components[{ComponentKind::support_code, unique_name}] = mapping.header_hash;
    } else {
      const std::uint64_t hash =
          object->file.get() >= 0 ? hash_segments(object->file.get(), mapping.segments) : mapping.header_hash;
      components[{previous_event_count == 0 ? ComponentKind::linked_code : ComponentKind::loaded_code, unique_name}] =
          hash;
      if (previous_event_count == 0 || unique_name != name) continue;
      components[{ComponentKind::loaded_code, original_path}] = hash;  // This one outlasts the unloading.
      object->loaded_name = name;
    }
  }
  for (const auto& [key, object] : previous_objects) {
    if (object && !object->loaded_name.empty() && !objects_.contains(key))
      unloaded_names_.push_back(object->loaded_name);
  }
  return components;
}

std::vector<std::string> LoadedCode::take_unloaded_names() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(unloaded_names_, {});
}

void LoadedCode::add_generated_library(const std::string& path) {
  const std::scoped_lock lock(mutex_);
  generated_paths_.insert(path);
}

void LoadedCode::pin_objects() {
  std::unique_lock lock(mutex_);
  const auto objects = std::exchange(unpinned_objects_, {});
  lock.unlock();
  const Path command = reinterpret_cast<const char*>(getauxval(AT_EXECFN));
  for (const auto& object : objects) {
    const int descriptor = object->file.get();
    pin_file(directory_, object->path, "/proc/self/fd/" + std::to_string(descriptor));
    std::error_code error;
    if (equivalent(command, object->path, error)) pin_alias(directory_, absolute(command), object->path);
    if (object->path.filename().string().starts_with("libreprise.")) pin_audit_library(directory_, object->path);
    // The kernel signals the holder of a read lease before it lets anyone open the file for writing.
    const f_owner_ex owner{F_OWNER_TID, gettid()};
    const bool is_leased = fcntl(descriptor, F_SETOWN_EX, &owner) == 0 && fcntl(descriptor, F_SETSIG, SIGURG) == 0 &&
                           fcntl(descriptor, F_SETLEASE, F_RDLCK) == 0;
    // A lease does not report a writer that has finished since the scan.
    object->has_lease = is_leased && describe_file(object->file, object->initial_state.path) == object->initial_state;
  }
}

std::shared_ptr<ProgramIdentity> watch_process_identity(ProgramIdentity::Options options, const Path& pin_directory,
                                                        const CodeWatchHandlers& handlers) {
  const auto code = std::make_shared<LoadedCode>(pin_directory);
  ComponentHashes components = code->scan_objects();
  try {
    check_first_code(pin_directory, components);
  } catch (const std::exception& error) {
    handlers.on_conflict(error.what());
  }
  components.merge(compute_math_fingerprint());
  options.scan_code = [code, handlers] {
    if (const auto path = code->find_overwritten_file()) {
      handlers.on_overwrite(*path);
      kill(getpid(), SIGKILL);
    }
    return code->scan_objects();
  };
  options.take_unloaded_names = std::bind_front(&LoadedCode::take_unloaded_names, code);
  auto identity = std::make_shared<ProgramIdentity>(std::move(components), std::move(options));
  const auto watch_code = [=] {
    sigset_t lease_signals;
    sigemptyset(&lease_signals);
    sigaddset(&lease_signals, SIGURG);
    pthread_sigmask(SIG_BLOCK, &lease_signals, nullptr);
    std::vector<CodeFile> reported_files;
    const auto report_unleased_files = [&] {
      if (const auto files = code->list_unleased_files(); std::exchange(reported_files, files) != files)
        handlers.on_unleased_files(files);
    };
    try {
      // Most programs load their plugins early, and later a wake-up would only interrupt a one-core node.
      for (auto pause = 10ms;; pause = std::min(pause + 1ms, 1000ms)) {
        identity->add_loaded_code();
        report_unleased_files();
        code->pin_objects();
        report_unleased_files();
        const timespec timeout{pause / 1s, Duration(pause % 1s).count()};
        sigtimedwait(&lease_signals, nullptr, &timeout);
      }
    } catch (const std::exception& error) {
      handlers.on_conflict(error.what());
    }
  };
  std::thread(watch_code).detach();
  watch_unloading(identity);
  watch_generated_libraries(code);
  return identity;
}

}  // namespace reprise
