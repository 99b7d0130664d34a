#include "files/server/system_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>

namespace reprise::files {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t nanoseconds_per_second = 1'000'000'000;

FileAttributes convert_status(const struct stat& status) {
  const std::uint32_t mode = status.st_mode & ALLPERMS;
  if (S_ISDIR(status.st_mode)) return {FileKind::directory, mode};
  return {S_ISREG(status.st_mode)   ? FileKind::regular
          : S_ISLNK(status.st_mode) ? FileKind::symlink
                                    : FileKind::special,
          mode, static_cast<std::uint64_t>(status.st_size),
          status.st_mtim.tv_sec * nanoseconds_per_second + status.st_mtim.tv_nsec};
}

void set_modification_time(const std::string& path, std::int64_t time) {
  const std::array times{timespec{0, UTIME_OMIT},
                         timespec{time / nanoseconds_per_second, time % nanoseconds_per_second}};
  utimensat(AT_FDCWD, path.c_str(), times.data(), 0);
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
  std::ifstream mappings(directory / "maps");
  for (std::string line; std::getline(mappings, line);) {
    if (line.find(" rw-s ") == std::string::npos || line.find('/') == std::string::npos) continue;
    const std::string path = line.substr(line.find('/'));
    files.push_back({read_file_id(path), path, true});
  }
  for (fs::directory_iterator thread(directory / "task", error), end; thread != end; thread.increment(error)) {
    std::ifstream children(thread->path() / "children");
    for (pid_t child = 0; children >> child;) append_open_files(child, descriptor_pid, files);
  }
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
  set_modification_time(get_descriptor_path(file), attributes.modification_time);
  fchmod(file.get(), attributes.mode | S_IWUSR);
}

void copy_file(const std::string& source, const std::string& destination, const std::string& path) {
  if (fs::is_symlink(source)) return fs::copy_symlink(source, destination);
  copy_open_file(open_path(source, O_RDONLY), destination, path);
}

void copy_open_file(const Descriptor& source, const std::string& destination, const std::string& path) {
  const FileAttributes attributes = read_attributes(source);
  const std::string directory = get_parent_path(destination);
  if (const std::uint64_t free_bytes = measure_free_bytes(directory);
      free_bytes < attributes.size + reserved_copy_bytes) {
    throw Error(
        fmt::format("code outside tasks changes {}, which needs a copy of {} bytes, but {} has only {} free bytes",
                    path, attributes.size, directory, free_bytes));
  }
  fs::copy_file(get_descriptor_path(source), destination, fs::copy_options::overwrite_existing);
  set_modification_time(destination, attributes.modification_time);
}

void link_or_copy_file(const std::string& source, const std::string& destination, const std::string& path) {
  if (link(source.c_str(), destination.c_str()) != 0) copy_file(source, destination, path);
}

mode_t read_umask(pid_t pid) {
  const std::string status = read_bytes(open_path(fmt::format("/proc/{}/status", pid), O_RDONLY));
  constexpr std::string_view label = "\nUmask:";
  const std::size_t offset = status.find(label);
  if (offset == std::string::npos) throw_errno(ESRCH);
  return std::stoul(status.substr(offset + label.size()), nullptr, 8);
}

std::vector<OpenFile> list_open_files(pid_t root_pid, pid_t pid) {
  std::vector<OpenFile> files;
  append_open_files(root_pid, pid, files);
  return files;
}

}  // namespace reprise::files
