#include "files/server/part_archive.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <filesystem>
#include <functional>

#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

/// An entry starts with a line break, and ends with a dot, so a torn one affects no other.
std::string format_entry_prefix(const InputPart& part) {
  return fmt::format("\n{}\t{}\t", absl::CEscape(part.path), absl::CEscape(part.name));
}

std::size_t select_bucket(const std::string& prefix) {
  return XXH3_64bits(prefix.data(), prefix.size()) % PartArchive::bucket_count;
}

std::optional<InputPart> parse_archive_entry(absl::string_view line) {
  const std::vector<absl::string_view> fields = absl::StrSplit(line, '\t');
  InputPart part;
  const bool is_valid = fields.size() == 7 && fields[6].substr(0, 1) == "." && absl::CUnescape(fields[0], &part.path) &&
                        absl::CUnescape(fields[1], &part.name) && absl::SimpleHexAtoi(fields[2], &part.hash) &&
                        absl::SimpleHexAtoi(fields[3], &part.stamp) && absl::SimpleAtoi(fields[4], &part.position) &&
                        absl::SimpleAtoi(fields[5], &part.epoch);
  return is_valid ? std::optional(std::move(part)) : std::nullopt;
}

}  // namespace

void PartArchive::append_part(const InputPart& part) const try {
  const std::string prefix = format_entry_prefix(part);
  const std::string entry =
      fmt::format("{}{:x}\t{:x}\t{}\t{}\t.", prefix, part.hash, part.stamp, part.position, part.epoch);
  const std::string path = fmt::format("{}/{}", directory_, select_bucket(prefix));
  if (!read_attributes(directory_).exists()) std::filesystem::create_directories(directory_);
  const Descriptor file = open_path(path, O_WRONLY | O_APPEND | O_CREAT, S_IRUSR | S_IWUSR);
  if (check_system_call(write(file.get(), entry.data(), entry.size()), "write") != std::ssize(entry))
    throw_errno(ENOSPC);
} catch (const std::system_error& error) {
  throw_disk_error(error.code().value(),
                   fmt::format("cannot record the use of {} in {}: {}", part.path, directory_, error.code().message()));
}

std::vector<InputPart> PartArchive::find_entries(const InputPart& part) const {
  const std::string prefix = format_entry_prefix(part);
  return read_entries(select_bucket(prefix), prefix);
}

std::vector<InputPart> PartArchive::read_bucket(std::size_t bucket) const { return read_entries(bucket, "\n"); }

std::vector<InputPart> PartArchive::read_entries(std::size_t bucket, const std::string& prefix) const try {
  const std::string text = read_bytes(open_path(fmt::format("{}/{}", directory_, bucket), O_RDONLY));
  const char* const end = text.data() + text.size();
  std::vector<InputPart> parts;
  for (const char* line = text.data();
       (line = static_cast<const char*>(memmem(line, end - line, prefix.data(), prefix.size()))) != nullptr;) {
    ++line;
    if (auto part = parse_archive_entry({line, static_cast<std::size_t>(std::find(line, end, '\n') - line)}))
      parts.push_back(std::move(*part));
  }
  return parts;
} catch (const std::system_error& error) {
  if (error.code().value() == ENOENT) return {};
  throw Error(fmt::format("cannot read the records of used inputs in {}: {}", directory_, error.code().message()));
}

}  // namespace reprise::files
