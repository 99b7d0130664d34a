// Operations on the machine's files and processes. Unless stated, they throw std::system_error.
#pragma once

#include <sys/types.h>

#include <map>
#include <string>
#include <vector>

#include "files/memory_file.hpp"
#include "files/server/file_state.hpp"

namespace reprise::files {

/// A copy must leave this much space for checkpoints.
inline constexpr std::uint64_t reserved_copy_bytes = std::uint64_t{64} << 20;

/// Does not follow a final symbolic link. A directory has neither a size nor a time.
FileAttributes read_attributes(const std::string& path);
FileAttributes read_attributes(const Descriptor& file);
/// Follows symbolic links. Returns zeros if `path` is missing.
FileId read_file_id(const std::string& path);
std::map<std::string, FileKind> read_directory(const std::string& path);
std::uint64_t measure_free_bytes(const std::string& directory);

Descriptor open_path(const std::string& path, int flags, mode_t mode = 0);
std::string get_descriptor_path(const Descriptor& file);
/// Creates a sparse file with the size, mode and time of `attributes`.
void create_placeholder(const std::string& path, const FileAttributes& attributes);
void create_fifo(const std::string& path, mode_t mode);
/// Sets the mode and the time, as far as that is permitted.
void set_attributes(const std::string& path, const FileAttributes& attributes);
/// The umask of the process `pid`. If that has ended, the result excludes all other users.
mode_t read_creation_mask(pid_t pid);
/// `path` has just been created with `mode`. Adds the permissions that the umask of this process has removed.
void complete_creation_mode(const std::string& path, mode_t mode);

/// `attributes` are those of `file.location` now. Throws RetryRequest if the writer has changed the real file since it
/// was resolved, and Error if someone has changed the journal's.
void require_unchanged(const FileState& file, const FileAttributes& attributes);
/// Neither creates nor truncates the file. See require_unchanged().
Descriptor open_location(const FileState& file, int flags);
/// Whether the file `other_path` starts with the content of the regular file `path`.
bool is_prefix_of(const std::string& path, const std::string& other_path);
/// Gives the inode of `destination` the content of `source`, durably.
void overwrite_file(const std::string& source, const std::string& destination);
/// Whether the real entries `path` and `other_path` are, or would be, on one mount.
bool are_on_same_mount(const std::string& path, const std::string& other_path);
/// Whether a directory above `path` is a symbolic link.
bool has_link_above(const std::string& path);
/// Returns nothing unless `path` is a directory.
std::optional<std::int64_t> read_directory_time(const std::string& path);
/// Of a file or a directory.
std::int64_t read_modification_time(const std::string& path);
/// Returns the time of the last status change, or 0 if `path` is missing.
std::int64_t read_change_time(const std::string& path);
/// Returns the time of the last status change instead if the file system does not record the creation.
std::int64_t read_creation_time(const std::string& path);
/// A lower bound for the times that a local file system assigns from now on. It lags behind get_file_time().
std::int64_t get_coarse_file_time();
void set_modification_time(const std::string& path, std::int64_t time);
/// Makes the content of `path` durable, if it is a readable regular file.
void sync_regular_file(const std::string& path);
/// Whether this user may write to the file `path`, but may not put another file in its place.
bool is_irreplaceable(const std::string& path);
bool is_owned(const std::string& path);

/// Copies a regular file or a symbolic link, with its access rights, extended attributes and time. `destination` must
/// not exist. Throws Error, which names `path`, if its disk lacks the space.
void copy_file(const std::string& source, const std::string& destination, const std::string& path);
void copy_open_file(const Descriptor& source, const Descriptor& destination, const std::string& path,
                    bool should_copy_rights = true);
/// As copy_file(), but makes a hard link where that is possible.
void link_or_copy_file(const std::string& source, const std::string& destination, const std::string& path);

/// Copies up to `size` bytes, and fewer if `source` ends.
void copy_range(const Descriptor& source, std::uint64_t source_offset, std::uint64_t size,
                const Descriptor& destination, std::uint64_t destination_offset);
bool have_equal_content(const Descriptor& file, const Descriptor& other_file);

/// The file offset of `descriptor_path`, a link in /proc, or -1.
std::int64_t read_offset(const std::string& descriptor_path);

/// Returns 0 if the process has ended.
pid_t read_parent_pid(pid_t pid);

std::vector<pid_t> list_child_pids(pid_t pid);

struct MappedFile : Mapping {
  std::uint64_t inode = 0;
  std::string path;
  bool is_writable = false;
};
std::vector<MappedFile> list_shared_mappings(pid_t pid);

struct OpenFile {
  FileId id;
  std::string path;
  bool is_writable = false;
  int descriptor = -1;  ///< Its number in the root process, or -1 in a descendant or a memory mapping.
};
/// The files that `root_pid` and its descendants have open or mapped for writing. Descriptors are those of `pid`.
std::vector<OpenFile> list_open_files(pid_t root_pid, pid_t pid);

}  // namespace reprise::files
