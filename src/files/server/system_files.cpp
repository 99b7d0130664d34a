#include "files/server/system_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "files/process_status.hpp"
#include "platform/access_rights.hpp"

namespace reprise::files {
namespace {

namespace fs = std::filesystem;

FileAttributes convert_status(const struct stat& status) {
  const std::uint32_t mode = status.st_mode & ALLPERMS;
  if (S_ISDIR(status.st_mode)) return {FileKind::directory, mode};
  return {S_ISREG(status.st_mode)    ? FileKind::regular
          : S_ISLNK(status.st_mode)  ? FileKind::symlink
          : S_ISFIFO(status.st_mode) ? FileKind::fifo
                                     : FileKind::special,
          mode,
          static_cast<std::uint64_t>(status.st_size),
          status.st_mtim.tv_sec * nanoseconds_per_second + status.st_mtim.tv_nsec,
          status.st_ino,
          status.st_nlink};
}

/// Of the closest directory above `path` that exists.
std::pair<std::uint64_t, std::uint64_t> read_mount(const std::string& path) {
  const std::string directory = get_parent_path(path);
  struct statx status {};
  if (statx(AT_FDCWD, directory.empty() ? "/" : directory.c_str(), AT_SYMLINK_NOFOLLOW, STATX_TYPE | STATX_MNT_ID,
            &status) == 0 &&
      S_ISDIR(status.stx_mode)) {
    return {status.stx_mnt_id, makedev(status.stx_dev_major, status.stx_dev_minor)};
  }
  return directory.empty() ? std::pair<std::uint64_t, std::uint64_t>() : read_mount(directory);
}

bool have_equal_start(const std::string& path, const std::string& other_path, std::uint64_t total_size) {
  std::ifstream file(path);
  std::ifstream other_file(other_path);
  std::string block(std::min<std::uint64_t>(total_size, 1 << 20), '\0');
  std::string other_block = block;
  for (std::uint64_t offset = 0; offset < total_size; offset += block.size()) {
    const std::streamsize size = std::min(block.size(), total_size - offset);
    if (!file.read(block.data(), size) || !other_file.read(other_block.data(), size) || block != other_block)
      return false;
  }
  return true;
}

/// The process may end at any time, so errors are ignored.
void append_open_files(pid_t pid, pid_t descriptor_pid, std::vector<OpenFile>& files) {
  const fs::path directory = fmt::format("/proc/{}", pid);
  std::error_code error;
  for (fs::directory_iterator link(directory / "fd", error), end; link != end; link.increment(error)) {
    files.push_back({read_file_id(link->path()), read_symlink(*link, error),
                     (symlink_status(*link, error).permissions() & fs::perms::owner_write) != fs::perms::none,
                     pid == descriptor_pid ? std::stoi(link->path().filename()) : -1});
  }
  for (const MappedFile& file : list_shared_mappings(pid)) {
    if (file.is_writable) files.push_back({read_file_id(file.path), file.path, true});
  }
  for (const pid_t child : list_child_pids(pid)) append_open_files(child, descriptor_pid, files);
}

}  // namespace

FileAttributes read_attributes(const std::string& path) {
  struct stat status {};
  if (lstat(path.c_str(), &status) == 0) return convert_status(status);
  if (errno != ENOENT && errno != ENOTDIR && errno != ESTALE) throw_errno(errno);
  return {};
}

FileAttributes read_attributes(const Descriptor& file) {
  struct stat status {};
  check_system_call(fstat(file.get(), &status), "fstat");
  return convert_status(status);
}

FileId read_file_id(const std::string& path) {
  struct stat status {};
  stat(path.c_str(), &status);
  return {status.st_dev, status.st_ino};
}

std::map<std::string, FileKind> read_directory(const std::string& path) {
  std::map<std::string, FileKind> entries;
  std::error_code error;
  for (fs::directory_iterator entry(path, error), end; entry != end; entry.increment(error)) {
    std::error_code ignored;
    entries[entry->path().filename()] = entry->is_symlink(ignored)        ? FileKind::symlink
                                        : entry->is_directory(ignored)    ? FileKind::directory
                                        : entry->is_regular_file(ignored) ? FileKind::regular
                                        : entry->is_fifo(ignored)         ? FileKind::fifo
                                                                          : FileKind::special;
  }
  if (error && read_attributes(path).is_directory() && error != std::errc::no_such_file_or_directory)
    throw std::system_error(error);
  return entries;
}

std::uint64_t measure_free_bytes(const std::string& directory) { return fs::space(directory).available; }

Descriptor open_path(const std::string& path, int flags, mode_t mode) {
  return Descriptor(check_system_call(open(path.c_str(), flags | O_CLOEXEC, mode), "cannot open", path));
}

std::string get_descriptor_path(const Descriptor& file) { return fmt::format("/proc/self/fd/{}", file.get()); }

void create_placeholder(const std::string& path, const FileAttributes& attributes) {
  const Descriptor file = open_path(path, O_WRONLY | O_CREAT, 0600);
  check_system_call(ftruncate(file.get(), attributes.size), "ftruncate");
  set_attributes(path, attributes);
}

void create_fifo(const std::string& path, mode_t mode) {
  check_system_call(mkfifo(path.c_str(), mode), "cannot create", path);
}

void set_attributes(const std::string& path, const FileAttributes& attributes) {
  set_modification_time(path, attributes.modification_time);
  chmod(path.c_str(), attributes.mode);
}

mode_t read_creation_mask(pid_t pid) try { return read_umask(pid); } catch (const std::system_error&) {
  return S_IRWXG | S_IRWXO;
}

void complete_creation_mode(const std::string& path, mode_t mode) {
  static const mode_t own_mask = read_umask(getpid());
  if ((mode & own_mask) == 0) return;
  // A directory has inherited the set-group-ID bit.
  if (const mode_t real_mode = read_attributes(path).mode; (mode & own_mask & ~real_mode) != 0)
    chmod(path.c_str(), real_mode | (mode & own_mask));
}

void require_unchanged(const FileState& file, const FileAttributes& attributes) {
  if (file.source != FileSource::original) return;
  // The writer's copy has the attributes of the original until its first change.
  if (!file.is_kept && file.location == file.first_path && (attributes != file || attributes.inode != file.inode))
    throw RetryRequest{};
  if (attributes.size != file.size)
    throw Error(fmt::format("the version of {} that the run has kept was changed through another link or descriptor",
                            file.first_path));
}

Descriptor open_location(const FileState& file, int flags) {
  Descriptor descriptor(open(file.location.c_str(), (flags & ~(O_CREAT | O_EXCL | O_TRUNC)) | O_NOFOLLOW | O_CLOEXEC));
  const int error = errno;
  if (file.source == FileSource::original)
    require_unchanged(file, descriptor.get() < 0 ? read_attributes(file.location) : read_attributes(descriptor));
  if (descriptor.get() < 0) throw_errno(error);
  return descriptor;
}

bool is_prefix_of(const std::string& path, const std::string& other_path) {
  const FileAttributes attributes = read_attributes(path);
  const FileAttributes other_attributes = read_attributes(other_path);
  if (attributes.size == 0) return true;
  if (other_attributes.kind != FileKind::regular || other_attributes.size < attributes.size) return false;
  return have_equal_start(path, other_path, attributes.size);
}

void overwrite_file(const std::string& source, const std::string& destination) {
  const Descriptor input = open_path(source, O_RDONLY);
  const Descriptor output = open_path(destination, O_WRONLY);
  copy_range(input, 0, unknown_size, output, 0);
  check_system_call(ftruncate(output.get(), read_attributes(input).size), "cannot write", destination);
  check_system_call(fsync(output.get()), "cannot write", destination);
}

bool are_on_same_mount(const std::string& path, const std::string& other_path) {
  return get_parent_path(path) == get_parent_path(other_path) || read_mount(path) == read_mount(other_path);
}

bool has_link_above(const std::string& path) {
  const std::string directory = get_parent_path(path);
  return !directory.empty() && (has_link_above(directory) || read_attributes(directory).kind == FileKind::symlink);
}

std::optional<std::int64_t> read_directory_time(const std::string& path) {
  struct stat status {};
  if (lstat(path.c_str(), &status) != 0 || !S_ISDIR(status.st_mode)) return std::nullopt;
  return status.st_mtim.tv_sec * nanoseconds_per_second + status.st_mtim.tv_nsec;
}

std::int64_t read_modification_time(const std::string& path) {
  return read_directory_time(path).value_or(read_attributes(path).modification_time);
}

std::int64_t read_change_time(const std::string& path) {
  struct stat status {};
  stat(path.c_str(), &status);
  return status.st_ctim.tv_sec * nanoseconds_per_second + status.st_ctim.tv_nsec;
}

std::int64_t read_creation_time(const std::string& path) {
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &status) != 0 || (status.stx_mask & STATX_BTIME) == 0 ||
      status.stx_btime.tv_sec == 0)
    return read_change_time(path);
  return status.stx_btime.tv_sec * nanoseconds_per_second + status.stx_btime.tv_nsec;
}

std::int64_t get_coarse_file_time() {
  timespec time{};
  clock_gettime(CLOCK_REALTIME_COARSE, &time);
  return time.tv_sec * nanoseconds_per_second + time.tv_nsec;
}

void set_modification_time(const std::string& path, std::int64_t time) {
  const std::array times{timespec{0, UTIME_OMIT}, convert_to_timespec(time)};
  utimensat(AT_FDCWD, path.c_str(), times.data(), 0);
}

void sync_regular_file(const std::string& path) {
  if (read_attributes(path).kind != FileKind::regular) return;
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.get() >= 0 && fsync(file.get()) != 0 && errno != EINVAL) check_system_call(-1, "cannot sync", path);
}

bool is_irreplaceable(const std::string& path) {
  const std::string directory = get_parent_path(path) + '/';
  struct stat directory_status {};
  struct stat status {};
  if (stat(directory.c_str(), &directory_status) != 0 || lstat(path.c_str(), &status) != 0) return false;
  const uid_t user = geteuid();
  const bool is_protected = (directory_status.st_mode & S_ISVTX) != 0 && user != 0 && user != status.st_uid &&
                            user != directory_status.st_uid;
  return (is_protected || access(directory.c_str(), W_OK) != 0) && access(path.c_str(), W_OK) == 0;
}

bool is_owned(const std::string& path) {
  struct stat status {};
  return stat(path.c_str(), &status) != 0 || status.st_uid == geteuid();
}

void copy_file(const std::string& source, const std::string& destination, const std::string& path) {
  const FileAttributes attributes = read_attributes(source);
  if (attributes.kind == FileKind::symlink) return fs::copy_symlink(source, destination);
  if (attributes.kind == FileKind::fifo) return create_fifo(destination, attributes.mode);
  const Descriptor input = open_path(source, O_RDONLY);
  const Descriptor output = open_path(destination, O_WRONLY | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR);
  try {
    copy_open_file(input, output, path);
  } catch (const std::exception&) {
    unlink(destination.c_str());
    throw;
  }
}

void copy_open_file(const Descriptor& source, const Descriptor& destination, const std::string& path,
                    bool should_copy_rights) {
  const FileAttributes attributes = read_attributes(source);
  const std::string location = get_descriptor_path(destination);
  const std::string directory = get_parent_path(fs::read_symlink(location));
  if (const std::uint64_t free_bytes = measure_free_bytes(directory);
      free_bytes < attributes.size + reserved_copy_bytes) {
    throw FullDiskError(
        fmt::format("code outside tasks changes {}, which needs a copy of {} bytes, but {} has only {} free bytes",
                    path, attributes.size, directory, free_bytes));
  }
  const std::string source_location = get_descriptor_path(source);
  // The copy gets the mode first, which must not apply to another group.
  if (should_copy_rights) {
    copy_extended_attributes(source_location, location);
    copy_access_rights(source_location, location, S_IRUSR | S_IWUSR);
  }
  fs::copy_file(source_location, location, fs::copy_options::overwrite_existing);
  if (should_copy_rights) copy_access_rights(source_location, location);
  set_modification_time(location, attributes.modification_time);
}

void link_or_copy_file(const std::string& source, const std::string& destination, const std::string& path) {
  if (link(source.c_str(), destination.c_str()) != 0) copy_file(source, destination, path);
}

void copy_range(const Descriptor& source, std::uint64_t source_offset, std::uint64_t size,
                const Descriptor& destination, std::uint64_t destination_offset) {
  check_system_call(lseek(destination.get(), destination_offset, SEEK_SET), "lseek");
  for (auto offset = static_cast<off_t>(source_offset); size != 0;) {
    const ssize_t count = check_system_call(
        sendfile(destination.get(), source.get(), &offset, std::min<std::uint64_t>(size, 1 << 30)), "sendfile");
    size = count != 0 ? size - count : 0;
  }
}

bool have_equal_content(const Descriptor& file, const Descriptor& other_file) {
  const std::uint64_t size = read_attributes(file).size;
  return size == read_attributes(other_file).size &&
         have_equal_start(get_descriptor_path(file), get_descriptor_path(other_file), size);
}

std::int64_t read_offset(const std::string& descriptor_path) {
  const fs::path link = descriptor_path;
  std::ifstream fields(link.parent_path().parent_path() / "fdinfo" / link.filename());
  std::string label;
  std::int64_t offset = 0;
  return fields >> label >> offset ? offset : -1;
}

pid_t read_parent_pid(pid_t pid) try {
  return read_status_field(pid, "\nPPid:", 10);
} catch (const std::system_error&) {
  return 0;
}

std::vector<pid_t> list_child_pids(pid_t pid) {
  std::vector<pid_t> pids;
  std::error_code error;
  for (fs::directory_iterator thread(fmt::format("/proc/{}/task", pid), error), end; thread != end;
       thread.increment(error)) {
    std::ifstream children(thread->path() / "children");
    for (pid_t child = 0; children >> child;) pids.push_back(child);
  }
  return pids;
}

std::vector<MappedFile> list_shared_mappings(pid_t pid) {
  std::vector<MappedFile> files;
  std::ifstream mappings(fmt::format("/proc/{}/maps", pid));
  for (std::string line; std::getline(mappings, line);) {
    const bool is_writable = line.find(" rw-s ") != std::string::npos;
    if ((!is_writable && line.find(" r--s ") == std::string::npos) || line.find('/') == std::string::npos) continue;
    MappedFile file{{}, 0, line.substr(line.find('/')), is_writable};
    std::uint64_t end_address = 0;
    std::string ignored;
    char separator = 0;
    std::istringstream(line) >> std::hex >> file.address >> separator >> end_address >> ignored >> file.offset >>
        ignored >> std::dec >> file.inode;
    file.size = end_address - file.address;
    files.push_back(std::move(file));
  }
  return files;
}

std::vector<OpenFile> list_open_files(pid_t root_pid, pid_t pid) {
  std::vector<OpenFile> files;
  append_open_files(root_pid, pid, files);
  return files;
}

}  // namespace reprise::files
