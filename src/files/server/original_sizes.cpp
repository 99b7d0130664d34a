#include "files/server/original_sizes.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <array>
#include <climits>

#include "encoding/document.hpp"
#include "files/server/local_file_system.hpp"
#include "files/server/system_files.hpp"
#include "files/server/writer_notes.hpp"

namespace reprise::files {
namespace {

constexpr const char* note_name = "original-sizes";
constexpr const char* host_note_name = "first-writer-host";
/// The working directory may be a whole home directory. The entries nearest to its top count.
constexpr std::size_t max_entry_count = 4096;
/// An agent sends no notes outside an epoch. A lost note makes a successor stop, and never gives a wrong result.
constexpr std::uint64_t note_timeout_milliseconds = 2000;

}  // namespace

std::uint64_t OriginalSizes::hash_path(const std::string& path) const {
  const std::string name = view_.format_path(path);
  return XXH3_64bits(name.data(), name.size());
}

void OriginalSizes::measure_sizes() {
  sizes_.clear();
  unlisted_directories_.clear();
  std::size_t entry_count = 0;
  if (journal_.is_created()) journal_.read_new_entries({});
  for (std::deque directories{options_.working_directory}; !directories.empty(); directories.pop_front()) {
    if (directories.front() == options_.run_directory && entry_count != 0) continue;
    if (!is_on_local_file_system(directories.front())) continue;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directories.front(), error), end;
         entry != end && ++entry_count <= max_entry_count; entry.increment(error)) {
      const std::string path = entry->path();
      struct stat status {};
      if (view_.get_overlay().contains(path) || lstat(path.c_str(), &status) != 0) continue;
      if (S_ISDIR(status.st_mode) && get_file_name(path).starts_with('.')) {
        unlisted_directories_.insert(hash_path(path));
      } else if (S_ISDIR(status.st_mode)) {
        directories.push_back(path);
      }
      // A failed epoch may have created or extended the file.
      const KeptVersion* original = journal_.find_version(path, 0);
      const std::uint64_t size = original != nullptr ? original->size : status.st_size;
      if (S_ISREG(status.st_mode) && size != 0) sizes_[hash_path(path)] = size;
    }
    if (error || entry_count > max_entry_count) unlisted_directories_.insert(hash_path(directories.front()));
  }
}

bool OriginalSizes::is_unlisted(const std::string& path) const {
  bool is_listed = is_within(path, options_.working_directory);
  std::string directory = get_parent_path(path);
  for (std::string ancestor = directory; !ancestor.empty(); ancestor = get_parent_path(ancestor)) {
    const OverlayEntry* change = view_.get_overlay().find_entry(ancestor);
    // mktemp(1) and Python do not call mkdtemp().
    const bool has_random_name =
        get_file_name(ancestor).starts_with("tmp") && (read_attributes(ancestor).mode & ACCESSPERMS) == S_IRWXU;
    if (change != nullptr && (change->is_temporary || has_random_name)) return false;
    is_listed &= !unlisted_directories_.contains(hash_path(ancestor));
  }
  if (is_listed) return false;
  while (!directory.empty() && !read_attributes(directory).exists()) directory = get_parent_path(directory);
  return is_on_local_file_system(directory + '/');
}

void OriginalSizes::publish_sizes() {
  WriterNotes* notes = options_.writer_notes;
  if (notes == nullptr || !role_.is_writer() || std::exchange(published_epoch_, role_.epoch) == role_.epoch) return;
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  gethostname(host_name.data(), HOST_NAME_MAX);
  const nlohmann::json host_hash = XXH3_64bits(host_name.data(), host_name.size());
  const nlohmann::json first_host_hash = notes->find_note(host_note_name).value_or(host_hash);
  is_on_other_host_ = first_host_hash != host_hash;
  notes->publish_note(host_note_name, role_.epoch, first_host_hash);
  // The encoding is [the token of the first writer's journal, sizes, unlisted directories]. 0.6.0 has only two items.
  const bool is_change_accepted = role_.is_changed_input_accepted && view_.get_records().is_resume();
  const std::string recorded = is_change_accepted ? "" : view_.get_records().get_writer_records().original_sizes;
  nlohmann::json document =
      notes->find_note(note_name).value_or(recorded.empty() ? nlohmann::json() : decode_json(recorded));
  is_inherited_ = !document.is_null() && document.at(0) != journal_.get_token();
  if (is_inherited_) {
    document.at(1).get_to(sizes_);
    unlisted_directories_ = {hash_path(options_.working_directory)};
    if (document.size() > 2) document.at(2).get_to(unlisted_directories_);
  } else {
    measure_sizes();
    document = nlohmann::json::array({journal_.get_token(), sizes_, unlisted_directories_});
  }
  view_.get_records().record_original_sizes(document.dump());
  notes->publish_note(note_name, role_.epoch, std::move(document));
}

void OriginalSizes::verify_size(const FileState& file, int flags, const Access& access) {
  publish_sizes();
  if (!role_.is_writer()) return;
  const auto expected = sizes_.find(hash_path(file.path));
  const bool has_size = expected != sizes_.end();
  const bool is_original = file.source == FileSource::original && file.first_path == file.path;
  const bool is_truncated = (flags & O_TRUNC) != 0;
  // A program that has looked for the file may truncate it only because this machine lacks it.
  const bool is_overwritten = is_truncated && (file.exists() || !view_.get_usages().use_path(file.path).is_observed());
  const bool is_creation = (flags & (O_CREAT | O_EXCL)) == O_CREAT && !file.exists();
  if (!has_size && (!is_creation || is_overwritten || !is_unlisted(file.path))) return;
  const bool is_other_machine = is_inherited_ || (is_on_other_host_ && !has_size);
  const std::string replacement_note_name = view_.get_note_name("replaced", file.path);
  if (!is_other_machine && (!is_original || is_truncated)) {
    options_.writer_notes->publish_note(replacement_note_name, role_.epoch, true);
    // A successor needs the note as soon as the file has new content.
    if (options_.writer_notes->is_unsent(replacement_note_name) &&
        access.waited_milliseconds < note_timeout_milliseconds)
      throw RetryRequest{};
  }
  if (!is_other_machine || !is_original || is_overwritten || (has_size && expected->second == file.size) ||
      options_.writer_notes->find_note(replacement_note_name))
    return;
  if (!has_size) {
    throw Error(fmt::format(
        "the program may continue {}, which this machine lacks. The former machine of rank 0 has not listed its "
        "directory, and may have it. Copy the file to every machine, or create it empty if it is new, and pass "
        "--resume; or start it anew by --accept-changed-program with --resume or the same --resume-from",
        view_.format_path(file.path)));
  }
  throw Error(fmt::format(
      "the program may continue {}, which had {} bytes on the machine of rank 0 and has {} on this one. Resume "
      "on that machine, give this one the same bytes and pass --resume, or continue with this one's by "
      "--accept-changed-program with --resume or the same --resume-from",
      view_.format_path(file.path), expected->second, file.size));
}

}  // namespace reprise::files
