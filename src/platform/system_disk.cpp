#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <fstream>
#include <memory>
#include <thread>
#include <utility>

#include "platform/access_rights.hpp"
#include "platform/base_directory.hpp"
#include "platform/descriptor.hpp"
#include "platform/disk.hpp"
#include "platform/file_owner.hpp"

namespace reprise {
namespace {

constexpr int max_link_count = 40;  ///< As in the kernel.

/// As std::filesystem::weakly_canonical(), which throws if `absolute_path` is moved after it has tested for it.
Path canonicalize_existing_part(const Path& absolute_path) {
  std::error_code error;
  Path result = canonical(absolute_path, error);
  if (!error) return result;
  if (error != std::errc::no_such_file_or_directory && error != std::errc::not_a_directory)
    throw std::system_error(error, "cannot resolve " + absolute_path.string());
  return (canonicalize_existing_part(absolute_path.parent_path()) / absolute_path.filename()).lexically_normal();
}

class SystemFile final : public File {
 public:
  SystemFile(const Path& path, int flags, mode_t permissions)
      : path_(path.string()),
        descriptor_(check(TEMP_FAILURE_RETRY(::open(path.c_str(), flags | O_CLOEXEC, permissions)), "cannot open")) {}

  std::string_view read_into(std::uint64_t offset, std::span<char> buffer) override {
    for (std::size_t done = 0; done < buffer.size();) {
      const auto start = static_cast<off_t>(offset + done);
      const ssize_t count = TEMP_FAILURE_RETRY(::pread(descriptor_.get(), &buffer[done], buffer.size() - done, start));
      if (check(count, "cannot read") == 0) buffer = buffer.first(done);
      done += count;
    }
    return {buffer.data(), buffer.size()};
  }

  void write(std::uint64_t offset, std::string_view bytes) override {
    for (std::size_t done = 0; done < bytes.size();) {
      const auto start = static_cast<off_t>(offset + done);
      done += check(TEMP_FAILURE_RETRY(::pwrite(descriptor_.get(), &bytes[done], bytes.size() - done, start)),
                    "cannot write");
    }
  }

  void truncate(std::uint64_t size) override {
    check(TEMP_FAILURE_RETRY(::ftruncate(descriptor_.get(), static_cast<off_t>(size))), "cannot truncate");
  }

  void sync() override { check(TEMP_FAILURE_RETRY(::fsync(descriptor_.get())), "cannot fsync"); }

  void start_sync() override { ::sync_file_range(descriptor_.get(), 0, 0, SYNC_FILE_RANGE_WRITE); }

  void write_uncached(std::uint64_t offset, std::string_view head, std::string_view body) override {
    if (try_write_directly(offset, head, body)) return;
    File::write_uncached(offset, head, body);
    // A failed write-back is reported only once, so a later fsync through another descriptor would miss it.
    constexpr int flags = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    check(TEMP_FAILURE_RETRY(::sync_file_range(descriptor_.get(), 0, 0, flags)), "cannot write");
    ::posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_DONTNEED);
  }

  std::uint64_t get_size() override {
    struct stat status {};
    check(::fstat(descriptor_.get(), &status), "cannot stat");
    return status.st_size;
  }

  void close() override { check(descriptor_.close(), "cannot close"); }

  void set_permissions(mode_t permissions) { check(::fchmod(descriptor_.get(), permissions), "cannot chmod"); }

 private:
  /// Returns false if the file system refuses O_DIRECT or its alignment, or writes only a part.
  bool try_write_directly(std::uint64_t offset, std::string_view head, std::string_view body) {
    struct alignas(uncached_block_bytes) Buffer : std::array<char, std::size_t{1} << 20> {};
    thread_local const auto buffer = std::make_unique_for_overwrite<Buffer>();
    if (::fcntl(descriptor_.get(), F_SETFL, O_DIRECT) != 0) return false;
    ssize_t count = 0;
    std::size_t size = 0;
    for (; !(head.empty() && body.empty()) && std::cmp_equal(count, size); offset += size) {
      size = 0;
      for (std::string_view* part : {&head, &body}) {
        const std::size_t copied_size = part->copy(buffer->data() + size, buffer->size() - size);
        part->remove_prefix(copied_size);
        size += copied_size;
      }
      count = TEMP_FAILURE_RETRY(::pwrite(descriptor_.get(), buffer->data(), size, static_cast<off_t>(offset)));
    }
    const int error_number = errno;
    check(::fcntl(descriptor_.get(), F_SETFL, 0), "cannot write");
    errno = error_number;
    if (error_number != EINVAL) check(count, "cannot write");
    return std::cmp_equal(count, size);
  }

  template <typename Result>
  Result check(Result result, const char* action) {
    return check_system_call(result, action, path_);
  }

  std::string path_;
  Descriptor descriptor_;
};

class SystemDisk : public Disk {
 public:
  std::unique_ptr<File> open_file(const Path& path, OpenMode mode) override {
    const int flags = mode == OpenMode::read ? O_RDONLY : O_RDWR | O_CREAT | (mode == OpenMode::update ? 0 : O_TRUNC);
    const bool is_private = mode == OpenMode::replace_private;
    auto file = std::make_unique<SystemFile>(path, flags, is_private ? 0600 : 0666);
    if (is_private) file->set_permissions(0600);  // open() keeps the permissions of an existing file.
    return file;
  }

  bool exists(const Path& path) override { return std::filesystem::exists(path); }
  std::uint64_t get_free_bytes(const Path& path) override { return std::filesystem::space(path).available; }
  MountIdentity identify_mount(const Path& path) override {
    Path directory = resolve_path(path).parent_path();  // On overlayfs, a file may have another device number.
    struct statx status {};
    const auto read_status = [](const Path& entry, struct statx& result) {
      return statx(AT_FDCWD, entry.c_str(), 0, STATX_BTIME | STATX_MNT_ID, &result) == 0;
    };
    while (!read_status(directory, status) && directory.has_relative_path()) directory = directory.parent_path();
    const auto get_mount = [](const struct statx& entry) {
      return std::tuple(entry.stx_dev_major, entry.stx_dev_minor, entry.stx_mnt_id);
    };
    struct statx parent_status {};
    while (directory.has_relative_path() && read_status(directory.parent_path(), parent_status) &&
           get_mount(parent_status) == get_mount(status)) {
      directory = directory.parent_path();
      status = parent_status;
    }
    // XFS has the device number as its id, and machines of one image have equal ids and creation times.
    struct statvfs volume {};
    statvfs(directory.c_str(), &volume);
    utsname machine{};
    uname(&machine);
    return {directory, fmt::format("{} {} {}.{}", static_cast<const char*>(machine.nodename), volume.f_fsid,
                                   status.stx_btime.tv_sec, status.stx_btime.tv_nsec)};
  }
  Path resolve_path(const Path& path) override {
    Path target = canonicalize_existing_part(std::filesystem::absolute(get_base_directory() / path));
    // That stops at a link whose target does not exist, and rename() would replace that link.
    for (int link_count = 0;; ++link_count) {
      Path link = target;
      while (!std::filesystem::exists(symlink_status(link))) link = link.parent_path();
      if (!is_symlink(link)) return target;
      if (link_count == max_link_count) throw std::system_error(ELOOP, std::generic_category(), path.string());
      const Path link_target = link.parent_path() / read_symlink(link);
      target = canonicalize_existing_part(link == target ? link_target : link_target / target.lexically_relative(link));
    }
  }
  Path resolve_file(const Path& path) override {
    Path target = resolve_path(path);
    if (std::filesystem::exists(target) && !std::filesystem::is_regular_file(target)) {
      throw std::system_error(std::make_error_code(std::errc::invalid_argument),
                              target.string() + " is not a regular file");
    }
    return target;
  }

  FileStatus get_status(const Path& path) override {
    struct stat status {};
    check_system_call(::stat(path.c_str(), &status), "cannot stat", path.string());
    return {S_ISDIR(status.st_mode), status.st_mode & 07777, status.st_dev, status.st_nlink};
  }
  void set_mode(const Path& path, std::uint32_t mode) override {
    std::filesystem::permissions(path, static_cast<std::filesystem::perms>(mode));
  }
  std::uint32_t get_default_mode() override {
    // umask() cannot read the mask without changing it for all threads.
    std::ifstream status("/proc/self/status");
    std::uint32_t mask = 0;
    for (std::string word; status >> word && word != "Umask:";) {
    }
    status >> std::oct >> mask;
    return 0666 & ~mask;
  }
  std::uint32_t get_creation_mode(const Path& directory) override {
    return compute_creation_mode(directory, DEFFILEMODE, DEFFILEMODE & ~get_default_mode());
  }
  void copy_access_rights(const Path& source, const Path& destination) override {
    reprise::copy_access_rights(source, destination);
  }
  void share_with_project(const Path& path) override {
    const Path directory = path.parent_path();
    if (is_shared_directory(directory)) ::chmod(path.c_str(), get_creation_mode(directory) & ~S_IRWXO);
  }
  void inherit_access_rights(const Path& path) override {
    reprise::inherit_access_rights(path.parent_path(), path, DEFFILEMODE, DEFFILEMODE & ~get_default_mode());
  }

  void create_directory(const Path& path) override { std::filesystem::create_directory(path); }
  void create_private_directory(const Path& path) override {
    const int result = ::mkdir(path.c_str(), 0700);
    if (result != 0 && errno != EEXIST) check_system_call(result, "cannot create", path.native());
    if (result != 0 && belongs_to_other_user(path))
      throw std::system_error(EPERM, std::generic_category(), path.native() + " belongs to another user");
  }

  std::vector<std::string> list_directory(const Path& path) override {
    std::vector<std::string> names;
    for (const auto& entry : std::filesystem::directory_iterator(path)) names.push_back(entry.path().filename());
    std::sort(names.begin(), names.end());
    return names;
  }

  void sync_directory(const Path& path) override { SystemFile(path, O_RDONLY | O_DIRECTORY, 0).sync(); }
  void rename(const Path& source, const Path& target) override { std::filesystem::rename(source, target); }
  void link_or_copy(const Path& source, const Path& target) override {
    if (::link(source.c_str(), target.c_str()) != 0) Disk::link_or_copy(source, target);
  }
  std::shared_ptr<const Path> pin_directory(const Path& directory) override {
    const auto pinned = std::make_shared<std::pair<Descriptor, Path>>();
    pinned->first = Descriptor(check_system_call(::open(directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC),
                                                 "cannot open", directory.native()));
    pinned->second = "/proc/self/fd/" + std::to_string(pinned->first.get());
    return {pinned, &pinned->second};
  }
  std::shared_ptr<const void> lock_directory(const Path& directory, std::chrono::seconds timeout) override {
    const auto file = std::make_shared<Descriptor>(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    while (::flock(file->get(), LOCK_EX | LOCK_NB) != 0) {
      if (errno != EWOULDBLOCK || std::chrono::steady_clock::now() >= deadline) return nullptr;
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    // A forked child shares the descriptor, so closing it would not release the lock.
    return {file.get(), [file](const void*) { ::flock(file->get(), LOCK_UN); }};
  }
  bool exchange(const Path& source, const Path& target) override {
    const int result = ::renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), RENAME_EXCHANGE);
    if (result != 0 && (errno == EINVAL || errno == ENOSYS || errno == EOPNOTSUPP)) return false;
    check_system_call(result, "cannot replace", target.native());
    return true;
  }
  void remove_empty_directory(const Path& path) override { ::rmdir(path.c_str()); }
  void remove(const Path& path) override { std::filesystem::remove_all(path); }
};

class UnpinnedSystemDisk final : public SystemDisk {
 public:
  std::shared_ptr<const Path> pin_directory(const Path& directory) override {
    return std::make_shared<Path>(directory);
  }
};

}  // namespace

Disk& get_unpinned_system_disk() {
  static auto* const disk = new UnpinnedSystemDisk;
  return *disk;
}

Disk& get_system_disk() {
  static auto* const disk = new SystemDisk;  // Threads use it while static objects are destroyed.
  return *disk;
}

}  // namespace reprise
