#include "files/server/system_files.hpp"

#include <elf.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <filesystem>
#include <fstream>
#include <sstream>

namespace reprise::files {
namespace {

namespace fs = std::filesystem;

FileAttributes convert_status(const struct stat& status) {
  const std::uint32_t mode = status.st_mode & ALLPERMS;
  if (S_ISDIR(status.st_mode)) return {FileKind::directory, mode};
  return {S_ISREG(status.st_mode)   ? FileKind::regular
          : S_ISLNK(status.st_mode) ? FileKind::symlink
                                    : FileKind::special,
          mode,
          static_cast<std::uint64_t>(status.st_size),
          status.st_mtim.tv_sec * nanoseconds_per_second + status.st_mtim.tv_nsec,
          status.st_ino,
          status.st_nlink};
}

void set_modification_time(const std::string& path, std::int64_t time) {
  const std::array times{timespec{0, UTIME_OMIT}, convert_to_timespec(time)};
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
  for (const MappedFile& file : list_shared_mappings(pid)) {
    if (file.is_writable) files.push_back({read_file_id(file.path), file.path, true});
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
  set_attributes(path, attributes);
}

void set_attributes(const std::string& path, const FileAttributes& attributes) {
  set_modification_time(path, attributes.modification_time);
  chmod(path.c_str(), attributes.mode);
}

void copy_access_rights(const std::string& source, const std::string& destination) {
  struct stat status {};
  const FileAttributes attributes = read_attributes(destination);
  if (lstat(source.c_str(), &status) != 0 || !S_ISREG(status.st_mode) || attributes.kind != FileKind::regular) return;
  std::ignore = chown(destination.c_str(), geteuid() == 0 ? status.st_uid : geteuid(), status.st_gid);
  std::string names(std::max<ssize_t>(0, listxattr(source.c_str(), nullptr, 0)), '\0');
  listxattr(source.c_str(), names.data(), names.size());
  for (const char* name = names.c_str(); *name != '\0'; name += std::strlen(name) + 1) {
    std::string value(XATTR_SIZE_MAX, '\0');
    if (const ssize_t size = getxattr(source.c_str(), name, value.data(), value.size()); size >= 0)
      setxattr(destination.c_str(), name, value.data(), size, 0);
  }
  chmod(destination.c_str(), attributes.mode);
}

void require_unchanged(const FileState& file, const FileAttributes& attributes) {
  if (file.source != FileSource::original || attributes == file) return;
  if (!file.is_kept && file.location == file.first_path) throw RetryRequest{};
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
  std::ifstream file(path);
  std::ifstream other_file(other_path);
  std::string block(std::min<std::uint64_t>(attributes.size, 1 << 20), '\0');
  std::string other_block = block;
  for (std::uint64_t offset = 0; offset < attributes.size; offset += block.size()) {
    const std::streamsize size = std::min(block.size(), attributes.size - offset);
    if (!file.read(block.data(), size) || !other_file.read(other_block.data(), size) || block != other_block)
      return false;
  }
  return true;
}

void overwrite_file(const std::string& source, const std::string& destination) {
  const Descriptor input = open_path(source, O_RDONLY);
  const Descriptor output = open_path(destination, O_WRONLY);
  while (check_system_call(sendfile(output.get(), input.get(), nullptr, 1 << 30), "cannot write", destination) != 0)
    continue;
  check_system_call(ftruncate(output.get(), read_attributes(input).size), "cannot write", destination);
  check_system_call(fsync(output.get()), "cannot write", destination);
}

bool is_statically_linked(const std::string& path) {
  std::ifstream file(path);
  Elf64_Ehdr header{};
  if (!file.read(reinterpret_cast<char*>(&header), sizeof header) ||
      std::memcmp(header.e_ident, ELFMAG, SELFMAG) != 0 || header.e_ident[EI_CLASS] != ELFCLASS64) {
    return false;
  }
  std::vector<Elf64_Phdr> segments(header.e_phnum);
  file.seekg(header.e_phoff).read(reinterpret_cast<char*>(segments.data()), segments.size() * sizeof(Elf64_Phdr));
  return std::ranges::count(segments, Elf64_Word{PT_INTERP}, &Elf64_Phdr::p_type) == 0;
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
