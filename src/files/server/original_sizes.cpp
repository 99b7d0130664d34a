#include "files/server/original_sizes.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <xxhash.h>

#include "encoding/document.hpp"
#include "files/server/local_file_system.hpp"
#include "files/server/writer_notes.hpp"

namespace reprise::files {
namespace {

constexpr const char* note_name = "original-sizes";
/// The working directory may be a whole home directory. The entries nearest to its top count.
constexpr std::size_t max_entry_count = 4096;

}  // namespace

std::uint64_t OriginalSizes::hash_path(const std::string& path) const {
  const std::string name = view_.format_path(path);
  return XXH3_64bits(name.data(), name.size());
}

OriginalSizes::Sizes OriginalSizes::measure_sizes() {
  Sizes sizes;
  std::size_t entry_count = 0;
  if (view_.journal.is_created()) view_.journal.read_new_entries({});
  for (std::deque directories{view_.options.working_directory}; !directories.empty(); directories.pop_front()) {
    if (directories.front() == view_.options.run_directory && entry_count != 0) continue;
    if (!is_on_local_file_system(directories.front())) continue;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directories.front(), error), end; entry != end;
         entry.increment(error)) {
      if (++entry_count > max_entry_count) return sizes;
      const std::string path = entry->path();
      if (get_file_name(path).starts_with('.') || view_.changes.contains(path)) continue;
      struct stat status {};
      if (lstat(path.c_str(), &status) != 0) continue;
      if (S_ISDIR(status.st_mode)) directories.push_back(path);
      // A failed epoch may have created or extended the file.
      const KeptVersion* original = view_.journal.find_version(path, 0);
      const std::uint64_t size = original != nullptr ? original->size : status.st_size;
      if (S_ISREG(status.st_mode) && size != 0) sizes[hash_path(path)] = size;
    }
  }
  return sizes;
}

void OriginalSizes::publish_sizes() {
  WriterNotes* notes = view_.options.writer_notes;
  if (notes == nullptr || !view_.role.is_writer() ||
      std::exchange(published_epoch_, view_.role.epoch) == view_.role.epoch)
    return;
  // The encoding is [the token of the first writer's journal, sizes].
  const bool is_change_accepted = view_.role.is_changed_input_accepted && view_.records.is_resume();
  const std::string recorded = is_change_accepted ? "" : view_.records.get_writer_records().original_sizes;
  nlohmann::json document =
      notes->find_note(note_name).value_or(recorded.empty() ? nlohmann::json() : decode_json(recorded));
  is_inherited_ = !document.is_null() && document.at(0) != view_.journal.get_token();
  sizes_ = is_inherited_ ? document.at(1).get<Sizes>() : measure_sizes();
  if (!is_inherited_ && (!sizes_.empty() || !document.is_null() || is_change_accepted))
    document = nlohmann::json::array({view_.journal.get_token(), sizes_});
  if (document.is_null()) return;
  view_.records.record_original_sizes(document.dump());
  notes->publish_note(note_name, view_.role.epoch, std::move(document));
}

void OriginalSizes::verify_size(const FileState& file, int flags) {
  publish_sizes();
  const auto expected = sizes_.find(hash_path(file.path));
  if (!view_.role.is_writer() || expected == sizes_.end()) return;
  const bool is_original = file.source == FileSource::original && file.first_path == file.path;
  const bool is_truncated = (flags & O_TRUNC) != 0;
  const std::string replacement_note_name = view_.get_note_name("replaced", file.path);
  if (!is_inherited_ && (!is_original || is_truncated))
    view_.options.writer_notes->publish_note(replacement_note_name, view_.role.epoch, true);
  // A program that has looked for the file may truncate it only because this machine lacks it.
  if (!is_inherited_ || !is_original || expected->second == file.size ||
      (is_truncated && (file.exists() || !view_.usages[file.path].is_observed)) ||
      view_.options.writer_notes->find_note(replacement_note_name))
    return;
  throw Error(fmt::format(
      "the program may continue {}, which had {} bytes on the machine of rank 0 and has {} on this one. Resume "
      "on that machine, give this one the same bytes and pass --resume, or continue with this one's by "
      "--accept-changed-program with --resume or the same --resume-from",
      view_.format_path(file.path), expected->second, file.size));
}

}  // namespace reprise::files
