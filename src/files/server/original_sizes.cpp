#include "files/server/original_sizes.hpp"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <xxhash.h>

#include "encoding/document.hpp"
#include "files/server/local_file_system.hpp"
#include "files/server/system_files.hpp"
#include "files/server/writer_notes.hpp"

namespace reprise::files {
namespace {

constexpr const char* note_name = "original-sizes";
/// The working directory may be a whole home directory. The entries nearest to its top count.
constexpr std::size_t max_entry_count = 4096;
/// Of the recorded contents together, which each checkpoint stores.
constexpr std::uint64_t max_content_bytes = std::uint64_t{128} << 10;

}  // namespace

std::uint64_t OriginalSizes::hash_path(const std::string& path) const {
  const std::string name = view_.format_path(path);
  return XXH3_64bits(name.data(), name.size());
}

OriginalSizes::Sizes OriginalSizes::measure_sizes(std::vector<std::string>& paths) {
  Sizes sizes;
  std::size_t entry_count = 0;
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
      if (!S_ISREG(status.st_mode) || status.st_size == 0) continue;
      sizes[hash_path(path)] = status.st_size;
      paths.push_back(path);
    }
  }
  return sizes;
}

OriginalSizes::Contents OriginalSizes::read_contents(const std::vector<std::string>& paths) const {
  std::multimap<std::int64_t, std::string, std::greater<>> paths_by_time;
  for (const std::string& path : paths) paths_by_time.emplace(read_attributes(path).modification_time, path);
  Contents contents;
  for (std::uint64_t byte_count = 0; const auto& [time, path] : paths_by_time) {
    const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    const FileAttributes attributes = read_attributes(path);
    if (file.get() < 0 || byte_count + path.size() + attributes.size > max_content_bytes ||
        access(path.c_str(), W_OK) != 0)
      continue;
    const std::string bytes = read_bytes(file);
    if (bytes.size() != attributes.size || bytes.find('\0') != std::string::npos) continue;
    byte_count += path.size() + bytes.size();
    contents[absl::CEscape(view_.format_path(path))] = {attributes.mode, time, absl::Base64Escape(bytes)};
  }
  return contents;
}

OriginalSizes::Contents OriginalSizes::select_valid_contents(Contents contents) {
  std::erase_if(contents, [this](const auto& entry) {
    return view_.find_original(decode_path(entry.first)).modification_time != std::get<1>(entry.second);
  });
  return contents;
}

std::string OriginalSizes::decode_path(const std::string& key) const {
  std::string name;
  absl::CUnescape(key, &name);
  return expand_path(name, view_.options.working_directory);
}

void OriginalSizes::publish_sizes() {
  WriterNotes* notes = view_.options.writer_notes;
  if (notes == nullptr || !view_.role.is_writer() ||
      std::exchange(published_epoch_, view_.role.epoch) == view_.role.epoch)
    return;
  // The encoding is [the token of the first writer's journal, sizes, contents].
  const bool is_change_accepted = view_.role.is_changed_input_accepted && view_.records.is_resume();
  const std::string recorded = is_change_accepted ? "" : view_.records.get_writer_records().original_sizes;
  nlohmann::json document =
      notes->find_note(note_name).value_or(recorded.empty() ? nlohmann::json() : decode_json(recorded));
  Contents contents = document.size() > 2 ? document.at(2).get<Contents>() : Contents();
  std::vector<std::string> paths;
  if (!document.is_null() && document.at(0) != view_.journal.get_token()) {
    document.at(1).get_to(inherited_sizes_);
    inherited_contents_ = std::move(contents);
  } else if (const Sizes sizes = measure_sizes(paths); !sizes.empty() || !document.is_null() || is_change_accepted) {
    // A later writer cannot tell an original from an earlier output.
    const bool is_first_writer =
        document.is_null() && view_.role.start_position == 0 && view_.journal.read_last_epoch() == 0;
    document = nlohmann::json::array(
        {view_.journal.get_token(), sizes, is_first_writer ? read_contents(paths) : select_valid_contents(contents)});
  }
  if (document.is_null()) return;
  view_.records.record_original_sizes(document.dump());
  notes->publish_note(note_name, view_.role.epoch, std::move(document));
}

bool OriginalSizes::is_missed(const std::string& path) const {
  const auto usage = view_.usages.find(path);
  return usage != view_.usages.end() && usage->second.is_observed &&
         usage->second.original_attributes == FileAttributes{};
}

std::vector<std::string> OriginalSizes::list_missed_paths() {
  publish_sizes();
  std::vector<std::string> paths;
  for (const auto& [key, content] : inherited_contents_) {
    if (std::string path = decode_path(key); is_missed(path)) paths.push_back(std::move(path));
  }
  return paths;
}

std::optional<WriterRecords::Prefix> OriginalSizes::find_lost_content(const FileState& file) {
  if (inherited_contents_.empty() || !view_.role.is_writer() || file.source != FileSource::original || file.exists())
    return std::nullopt;
  const auto entry = inherited_contents_.find(absl::CEscape(view_.format_path(file.path)));
  if (entry == inherited_contents_.end() || view_.journal.get_versions().contains(file.path) ||
      may_have_been_removed(file))
    return std::nullopt;
  const auto& [mode, time, encoded_bytes] = entry->second;
  WriterRecords::Prefix prefix{.mode = mode, .modification_time = time};
  absl::Base64Unescape(encoded_bytes, &prefix.content);
  prefix.size = prefix.content.size();
  return prefix;
}

bool OriginalSizes::may_have_been_removed(const FileState& file) const {
  for (std::string path = file.path; path.size() > view_.options.working_directory.size();
       path = get_parent_path(path)) {
    if (is_missed(get_parent_path(path)) || (!file.exists() && view_.is_listed(get_parent_path(path)))) return true;
  }
  return false;
}

void OriginalSizes::verify_size(const FileState& file) {
  publish_sizes();
  if (!view_.role.is_writer() || file.first_path != file.path) return;
  const auto expected = inherited_sizes_.find(hash_path(file.path));
  if (expected == inherited_sizes_.end() || expected->second == file.size || is_missed(file.path) ||
      may_have_been_removed(file))
    return;
  throw Error(fmt::format(
      "the program appends to {}, which had {} bytes on the machine of rank 0 and has {} on this one. Resume "
      "on that machine, give this one the same bytes and pass --resume, or continue with this one's by "
      "--resume --accept-changed-program",
      view_.format_path(file.path), expected->second, file.size));
}

}  // namespace reprise::files
