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

/// Copies a regular file or a symbolic link, with its mode and time. Throws Error, which names `path`, if the disk of
/// `destination` lacks the space.
void copy_file(const std::string& source, const std::string& destination, const std::string& path);
void copy_open_file(const Descriptor& source, const std::string& destination, const std::string& path);
/// As copy_file(), but makes a hard link where that is possible.
void link_or_copy_file(const std::string& source, const std::string& destination, const std::string& path);

mode_t read_umask(pid_t pid);

struct OpenFile {
  FileId id;
  std::string path;
  bool is_writable = false;
  int descriptor = -1;  ///< Its number in the root process, or -1 in a descendant or a memory mapping.
};
/// The files that `root_pid` and its descendants have open or mapped for writing. Descriptors are those of `pid`.
std::vector<OpenFile> list_open_files(pid_t root_pid, pid_t pid);

}  // namespace reprise::files
