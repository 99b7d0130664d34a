#include "cli/print_record.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <fstream>
#include <iomanip>
#include <iterator>
#include <sstream>
#include <utility>

#include "cli/legacy_stop.hpp"

namespace reprise::cli {
namespace {

bool is_written(const PendingWrite& write) {
  std::error_code error;
  const std::uint64_t file_size = std::filesystem::file_size(write.path, error);
  if (error || write.size > file_size) return false;
  std::string bytes(write.size, '\0');
  std::ifstream file(write.path);
  file.seekg(static_cast<std::streamoff>(write.offset)).read(bytes.data(), std::ssize(bytes));
  return file && XXH3_64bits(bytes.data(), bytes.size()) == write.hash;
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

// Each "end" hides the remainder of a longer record. Reprise 0.4 wrote nothing after the first.
std::string format_print_record(const PrintRecord& record) {
  std::ostringstream text;
  text << fmt::format("{:20}\n{} {} end\nbranch {} {}\n", record.line_count, record.last_lines.first_index,
                      fmt::join(record.last_lines.hashes, " "), record.branch, record.last_lines.command_hash);
  if (const auto& hashes = record.last_lines.logged_hashes; !hashes.empty())
    text << fmt::format("log {}\n", fmt::join(hashes, " "));
  if (!record.run_id.empty()) text << "run " << record.run_id << '\n';
  if (const auto& write = record.pending_write) {
    text << fmt::format("write {} {} {} {} {} ", write->inode, write->offset, write->size, write->hash,
                        write->line_count)
         << std::quoted(write->path) << '\n';
  }
  text << "end\n";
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
    return record;
  }
  file >> record.branch >> record.last_lines.command_hash >> keyword;
  if (keyword == "log") {
    record.last_lines.logged_hashes = read_hashes(file);
    file >> keyword;
  }
  if (keyword == "run") file >> record.run_id >> keyword;
  PendingWrite write;
  file >> write.inode >> write.offset >> write.size >> write.hash >> write.line_count >> std::quoted(write.path);
  if (!file || keyword != "write") return record;
  // The user may have rotated the log.
  struct stat status {};
  if (stat(write.path.c_str(), &status) != 0 || status.st_ino != write.inode) return record;
  if (std::cmp_less(status.st_size, write.offset)) {
    record.line_count = 0;  // A power loss has cut the file. The lines before the last checkpoint were synced.
  } else if (is_written(write)) {
    record.line_count = write.line_count;
  }
  return record;
}

}  // namespace reprise::cli
