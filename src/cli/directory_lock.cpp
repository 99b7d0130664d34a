#include "cli/directory_lock.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "checkpoint/storage.hpp"
#include "cluster/system/child_process.hpp"
#include "supervision/line_stream.hpp"

namespace reprise::cli {
namespace {

constexpr std::chrono::seconds lock_renewal_interval(5);
constexpr std::chrono::seconds lock_expiry_time(30);
constexpr std::chrono::milliseconds lock_poll_interval(200);

flock describe_lock(short type, std::optional<NodeId> node = std::nullopt) {
  flock lock{};
  lock.l_type = type;
  lock.l_start = node.value_or(0);
  lock.l_len = node ? 1 : 0;
  return lock;
}

/// A lock that conflicts with a reader. Its type is F_UNLCK if there is none.
std::optional<flock> find_run_lock(const Path& path, std::optional<NodeId> node) {
  if (!exists(path)) return describe_lock(F_UNLCK);
  flock lock = describe_lock(F_RDLCK, node);
  if (fcntl(cluster::open_descriptor(path, O_RDONLY).get(), F_OFD_GETLK, &lock) != 0) return std::nullopt;
  return lock;
}

std::string get_local_host_name() {
  utsname system{};
  uname(&system);
  return system.nodename;
}

/// Changes at each renewal. NFS revalidates the attributes when a file is opened.
std::tuple<ino_t, std::int64_t, std::int64_t> read_lock_version(const Path& path) {
  struct stat status {};
  fstat(Descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC)).get(), &status);
  return {status.st_ino, status.st_mtim.tv_sec, status.st_mtim.tv_nsec};
}

/// Runs until `weak_file` is closed.
void renew_lock(const Path& path, const std::weak_ptr<const Descriptor>& weak_file) {
  while (true) {
    std::this_thread::sleep_for(lock_renewal_interval);
    const std::shared_ptr<const Descriptor> file = weak_file.lock();
    if (!file) return;
    futimens(file->get(), nullptr);
    struct stat status {};
    const bool is_removed = fstat(file->get(), &status) == 0 ? status.st_nlink == 0 : errno == ESTALE;
    if (std::error_code error; !is_removed || !exists(path, error)) continue;
    write_all(STDERR_FILENO, fmt::format("reprise: another run has taken over {}\n", path.parent_path().string()));
    std::_Exit(1);
  }
}

/// The thread must not receive the signals that the process later takes from a descriptor.
void start_lock_renewal(const Path& path, const std::shared_ptr<const Descriptor>& file) {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  std::thread(renew_lock, absolute(path), std::weak_ptr(file)).detach();
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

}  // namespace

DirectoryLock lock_directory(const Path& directory, std::optional<NodeId> node) {
  create_directories(get_system_disk(), absolute(directory));
  const Path path = directory / lock_file_name;
  // After `cp -al`, a directory and its copy would lock each other.
  if (std::error_code error; hard_link_count(path, error) > 1 && !error && query_directory_lock(directory) != true)
    remove(path);
  auto file = std::make_shared<const Descriptor>(cluster::open_descriptor(path, O_RDWR | O_CREAT));
  flock lock = describe_lock(F_WRLCK, node);
  // Some parallel file systems have no locks, and report another error.
  if (fcntl(file->get(), F_OFD_SETLK, &lock) != 0) {
    if (errno != EAGAIN && errno != EACCES) return file;
    throw std::invalid_argument(directory.string() + " is in use by a run that is still active");
  }
  std::string previous_holder = read_file(get_system_disk(), absolute(path));
  write_all(file->get(), fmt::format("{} {}\n", get_local_host_name(), getpid()));
  start_lock_renewal(path, file);
  if (node) return file;  // Other nodes may still hold their locks when this one ends.
  // A refused command leaves the directory as it was.
  return {file.get(), [file, text = std::move(previous_holder)](const Descriptor*) {
            if (ftruncate(file->get(), 0) == 0 && lseek(file->get(), 0, SEEK_SET) == 0) write_all(file->get(), text);
          }};
}

Descriptor exclude_runs(const Path& directory) {
  if (!exists(directory / lock_file_name)) return Descriptor();
  Descriptor file = cluster::open_descriptor(directory / lock_file_name, O_RDONLY);
  flock lock = describe_lock(F_RDLCK);
  fcntl(file.get(), F_OFD_SETLK, &lock);
  return file;
}

std::optional<bool> query_directory_lock(const Path& directory) {
  const std::optional<flock> lock = find_run_lock(directory / lock_file_name, std::nullopt);
  return lock ? std::optional(lock->l_type != F_UNLCK) : std::nullopt;
}

bool has_node_lock(const Path& directory, NodeId node) {
  const std::optional<flock> lock = find_run_lock(directory / lock_file_name, node);
  return lock && lock->l_type != F_UNLCK && lock->l_len != 0;
}

void remove_abandoned_locks(const std::vector<Path>& directories, bool is_node) {
  struct Suspect {
    Path path;
    std::string host;
    decltype(read_lock_version({})) version;
  };
  const auto is_locked = [is_node](const Path& path) {
    const std::optional<flock> lock = find_run_lock(path, std::nullopt);
    return lock && lock->l_type != F_UNLCK && (!is_node || lock->l_len == 0);
  };
  std::vector<Suspect> suspects;
  for (const Path& directory : directories) {
    Suspect suspect{directory / lock_file_name, "", {}};
    pid_t pid = 0;
    // Version 0.6.0 names no holder, and does not renew. A paused holder on this host keeps its lock.
    if (directory.empty() || !is_locked(suspect.path) || !(std::ifstream(suspect.path) >> suspect.host >> pid) ||
        (suspect.host == get_local_host_name() && (kill(pid, 0) == 0 || errno != ESRCH)))
      continue;
    suspect.version = read_lock_version(suspect.path);
    suspects.push_back(std::move(suspect));
  }
  // Polls are counted, so that an outage of the file server is not held against the holder.
  for (std::int64_t count = 0; count < lock_expiry_time / lock_poll_interval && !suspects.empty(); ++count) {
    std::this_thread::sleep_for(lock_poll_interval);
    std::erase_if(suspects, [&](const Suspect& suspect) {
      return !is_locked(suspect.path) || read_lock_version(suspect.path) != suspect.version;
    });
  }
  for (const Suspect& suspect : suspects) {
    if (read_lock_version(suspect.path) != suspect.version) continue;
    // The file also marks the directory as that of a run, so it is never missing.
    const Path new_path = suspect.path.string() + fmt::format(".{}.{}", get_local_host_name(), getpid());
    cluster::open_descriptor(new_path, O_WRONLY | O_CREAT);
    rename(new_path, suspect.path);
    fmt::print(stderr, "reprise: {} has not renewed its lock of {} for {} s, and counts as failed\n", suspect.host,
               suspect.path.parent_path().string(), lock_expiry_time.count());
  }
}

}  // namespace reprise::cli
