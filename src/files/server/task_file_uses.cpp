#include "files/server/task_file_uses.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>
#include <xxhash.h>

#include <ranges>

#include "files/server/file_view.hpp"

namespace reprise::files {
namespace {

constexpr const char* use_note_name = "has-task-file-uses";
/// Of the note with the position from which the first use no longer describes the later ones.
constexpr const char* change_suffix = "-changed";
constexpr const char* event_log_name = "task-file-events";
/// The two parts of an EventKey, the size of the file, and the writer's epoch.
using Event = std::array<std::uint64_t, 4>;

}  // namespace

bool TaskFileUses::has_uses() {
  const ViewRole& role = view_.get_role();
  // A follower repeats the running epoch.
  if (!has_uses_ && (role.is_follower || (role.epoch > 1 && std::exchange(epoch_, role.epoch) != role.epoch)))
    has_uses_ = view_.get_journal().is_created() && view_.get_journal().read_note(use_note_name);
  return has_uses_;
}

std::uint64_t TaskFileUses::hash_state(const FileState& file, Dependence dependence) {
  if (!file.exists()) return 0;
  return dependence == Dependence::content ? view_.get_records().get_hashes().compute_fingerprint(file).hash : 1;
}

std::string TaskFileUses::get_use_note_name(const std::string& path, Dependence dependence) const {
  return view_.get_note_name(dependence == Dependence::content ? "used-content" : "used-path", path);
}

void TaskFileUses::refuse_use(const std::string& path) const {
  throw ChangedInputError(
      fmt::format("code outside tasks uses {}, which a task has written, and which has changed since its first use. "
                  "Declare it as an output file of that task, or name it in {} if a repeat may see its last content",
                  view_.format_path(path), direct_paths_variable));
}

TaskFileUses::EventKey TaskFileUses::get_event_key(EventKind kind, const std::string& path,
                                                   std::uint64_t position) const {
  const std::string name = view_.format_path(path);
  return {position, XXH3_64bits_withSeed(name.data(), name.size(), static_cast<std::uint64_t>(kind))};
}

void TaskFileUses::add_event(EventKind kind, const FileState& file, std::uint64_t position) {
  const std::string path = view_.get_journal().get_note_path(event_log_name);
  const Descriptor log = open_path(path, O_WRONLY | O_CREAT, S_IRUSR | S_IWUSR);
  const Event event{position, get_event_key(kind, file.path, position).second, file.size, view_.get_role().epoch};
  // This overwrites a torn event.
  const auto offset = static_cast<off_t>(read_attributes(log).size / sizeof event * sizeof event);
  if (check_system_call(pwrite(log.get(), event.data(), sizeof event, offset), "write") != sizeof event)
    throw_errno(ENOSPC);
  view_.get_journal().add_unsynced_path(path);
}

std::optional<std::uint64_t> TaskFileUses::find_event(EventKind kind, const std::string& path, std::uint64_t position) {
  const Descriptor log(open(view_.get_journal().get_note_path(event_log_name).c_str(), O_RDONLY | O_CLOEXEC));
  const std::string bytes = log.get() >= 0 ? read_bytes(log, log_offset_) : "";
  for (std::size_t offset = 0; offset + sizeof(Event) <= bytes.size(); offset += sizeof(Event)) {
    Event event;
    std::memcpy(event.data(), &bytes[offset], sizeof event);
    events_[{event[0], event[1]}][event[3]] = event[2];
    log_offset_ += sizeof event;
  }
  events_.erase(events_.begin(), events_.lower_bound({position, 0}));
  const auto event = events_.find(get_event_key(kind, path, position));
  if (event == events_.end()) return std::nullopt;
  for (const auto& [epoch, size] : std::views::reverse(event->second)) {
    if (!view_.get_journal().is_of_other_branch(epoch, position)) return size;
  }
  return std::nullopt;
}

std::uint64_t TaskFileUses::repeat_size(const FileState& file, std::uint64_t position) {
  const ViewRole& role = view_.get_role();
  if (role.is_writer() && file.source == FileSource::task && file.kind == FileKind::regular) {
    if (std::exchange(sizes_[file.path], file.size) != file.size) add_event(EventKind::size, file, position);
    return file.size;
  }
  if (role.is_executing || file.source != FileSource::original || file.is_outdated || !has_uses()) return file.size;
  if (const auto size = find_event(EventKind::size, file.path, position)) sizes_[file.path] = size;
  return sizes_.contains(file.path) ? *sizes_.at(file.path) : file.size;
}

void TaskFileUses::record_use(const FileState& file, Dependence dependence, std::uint64_t position) {
  if (file.is_outdated && dependence == Dependence::content) refuse_use(file.path);
  const bool is_task_file = file.source == FileSource::task;
  if ((file.exists() && file.kind != FileKind::regular) ||
      (is_task_file ? !file.exists() : file.source != FileSource::original || !has_uses()))
    return;
  VersionJournal& journal = view_.get_journal();
  const std::string name = get_use_note_name(file.path, dependence);
  const std::string first_use = journal.read_text_note(name);
  if (first_use.empty() && !is_task_file) return;
  const std::uint64_t state = hash_state(file, dependence);
  if (first_use.empty()) {
    for (const char* flag_name : {usage_note_name, use_note_name}) journal.write_note(flag_name, 1);
    return journal.write_text_note(name, fmt::format("{} {}", position, state));
  }
  char* state_text = nullptr;
  const std::uint64_t first_position = std::strtoull(first_use.c_str(), &state_text, 10);
  const bool is_first_state = std::strtoull(state_text, nullptr, 10) == state;
  if (is_task_file) {
    if (!is_first_state) journal.write_note(name + change_suffix, position);
    return;
  }
  // After the checkpoint, a task of another node may have written it again.
  if (position < first_position || (view_.get_role().is_executing && position != first_position) ||
      (is_first_state && journal.read_note(name + change_suffix).value_or(max_position) > position))
    return;
  refuse_use(file.path);
}

void TaskFileUses::record_removal(const FileState& file, std::uint64_t position) {
  sizes_.erase(file.path);
  if (view_.get_role().is_writer() && file.source == FileSource::task && file.kind == FileKind::regular)
    add_event(EventKind::removal, file, position);
}

std::optional<std::uint64_t> TaskFileUses::find_removed_size(const std::string& path, std::uint64_t position) {
  if (view_.get_role().is_writer() || position == 0 || !view_.get_journal().is_created()) return std::nullopt;
  return find_event(EventKind::removal, path, position);
}

}  // namespace reprise::files
