#include "cli/print_record.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <iomanip>
#include <iterator>
#include <sstream>
#include <utility>

#include "cli/legacy_stop.hpp"

namespace reprise::cli {
namespace {

constexpr std::string_view hashes_marker{"\0hashes", 7};

/// Returns a checksum, the count and the hashes as 64-bit words, since each batch of lines rewrites the record.
std::string encode_hashes(const cluster::LineHashes& lines) {
  std::vector<std::uint64_t> words{0, lines.hashes.size()};
  words.insert(words.end(), lines.hashes.begin(), lines.hashes.end());
  words[0] = XXH3_64bits(&words[1], (words.size() - 1) * sizeof words[0]) + lines.first_index;
  return {reinterpret_cast<const char*>(words.data()), words.size() * sizeof words[0]};
}

/// Returns no hashes if a kill or a power loss has torn the record `text`.
std::deque<std::uint64_t> decode_hashes(std::string_view text, std::uint64_t first_index) {
  const std::size_t offset = text.find(hashes_marker);
  if (offset == std::string_view::npos) return {};
  text.remove_prefix(offset + hashes_marker.size());
  std::vector<std::uint64_t> words(text.size() / sizeof(std::uint64_t));
  if (words.size() < 2) return {};
  std::memcpy(words.data(), text.data(), words.size() * sizeof words[0]);
  words.resize(2 + std::min<std::uint64_t>(words[1], words.size() - 2));
  const cluster::LineHashes lines{first_index, {words.begin() + 2, words.end()}};
  return text.starts_with(encode_hashes(lines)) ? lines.hashes : std::deque<std::uint64_t>();
}

bool is_written(const PendingWrite& write) {
  std::error_code error;
  const std::uint64_t file_size = std::filesystem::file_size(write.path, error);
  if (error || write.size > file_size) return false;
  std::string bytes(write.size, '\0');
  std::ifstream file(write.path);
  file.seekg(static_cast<std::streamoff>(write.offset)).read(bytes.data(), std::ssize(bytes));
  return file && XXH3_64bits(bytes.data(), bytes.size()) == write.hash;
}

/// Returns the entry beside `write.path` that has its inode, as after a rotation of the log, or an empty path.
Path find_renamed_file(const PendingWrite& write) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(Path(write.path).parent_path(), error), end; !error && entry != end;
       entry.increment(error)) {
    struct stat status {};
    if (lstat(entry->path().c_str(), &status) == 0 && status.st_ino == write.inode) return entry->path();
  }
  return {};
}

/// Reads up to the next keyword.
std::deque<std::uint64_t> read_hashes(std::istream& file) {
  std::deque<std::uint64_t> hashes(std::istream_iterator<std::uint64_t>(file), {});
  file.clear();
  return hashes;
}

}  // namespace

PendingWrite describe_write(int descriptor, const std::string& path, std::string_view text, std::uint64_t line_count) {
  const bool is_appending = (fcntl(descriptor, F_GETFL) & O_APPEND) != 0;
  const auto offset = static_cast<std::uint64_t>(lseek(descriptor, 0, is_appending ? SEEK_END : SEEK_CUR));
  struct stat status {};
  fstat(descriptor, &status);
  return {path, status.st_ino, offset, text.size(), XXH3_64bits(text.data(), text.size()), line_count};
}

// Each "end" hides the remainder of a longer record. Reprise 0.4 wrote the hashes before the first, and nothing after
// it.
std::string format_print_record(const PrintRecord& record) {
  std::ostringstream text;
  text << fmt::format("{:20}\n{} end\nbranch {} {}\n", record.line_count, record.last_lines.first_index, record.branch,
                      record.last_lines.command_hash);
  if (const auto& hashes = record.last_lines.logged_hashes; !hashes.empty())
    text << fmt::format("log {}\n", fmt::join(hashes, " "));
  if (!record.logging_nodes.empty()) text << fmt::format("nodes {}\n", fmt::join(record.logging_nodes, " "));
  if (!record.run_id.empty()) text << "run " << record.run_id << '\n';
  if (const auto& write = record.pending_write) {
    text << fmt::format("write {} {} {} {} {} ", write->inode, write->offset, write->size, write->hash,
                        write->line_count)
         << std::quoted(write->path) << '\n';
  }
  text << "end\n" << hashes_marker << encode_hashes(record.last_lines);
  return text.str();
}

PrintRecord read_print_record(const Path& path) {
  PrintRecord record;
  std::ifstream file(path);
  file >> record.line_count >> record.last_lines.first_index;
  record.last_lines.hashes = read_hashes(file);
  std::string keyword;
  if (!(file >> keyword >> keyword) || keyword != "branch") {
    if (const auto hashes = read_stopped_line_hashes(path.parent_path(), path.parent_path()); !hashes.empty())
      record.last_lines = cluster::align_logged_lines(hashes, record.line_count);
    else if (record.line_count != 0)
      record.logging_nodes = read_stopped_nodes(path.parent_path());
    return record;
  }
  file >> record.branch >> record.last_lines.command_hash >> keyword;
  if (keyword == "log") {
    record.last_lines.logged_hashes = read_hashes(file);
    file >> keyword;
  }
  if (keyword == "nodes") {
    std::ranges::copy(read_hashes(file), std::back_inserter(record.logging_nodes));
    file >> keyword;
  }
  if (keyword == "run") file >> record.run_id >> keyword;
  record.last_lines.hashes = decode_hashes(read_file(get_system_disk(), path), record.last_lines.first_index);
  PendingWrite write;
  file >> write.inode >> write.offset >> write.size >> write.hash >> write.line_count >> std::quoted(write.path);
  if (!file || keyword != "write") return record;
  struct stat status {};
  const bool is_renamed = stat(write.path.c_str(), &status) != 0 || status.st_ino != write.inode;
  if (is_renamed) write.path = find_renamed_file(write);
  if (!is_renamed && std::cmp_less(status.st_size, write.offset)) {
    record.line_count = 0;  // A power loss has cut the file. The lines before the last checkpoint were synced.
  } else if (is_written(write)) {
    // The lines of that write have no hashes, so a changed command prints them again.
    if (cluster::LineHashes& lines = record.last_lines;
        lines.get_end_index() == record.line_count && write.line_count > record.line_count)
      lines.hashes.resize(write.line_count - lines.first_index);
    record.line_count = write.line_count;
  }
  return record;
}

}  // namespace reprise::cli
