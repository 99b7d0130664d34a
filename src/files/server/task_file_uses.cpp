#include "files/server/task_file_uses.hpp"

#include <fmt/format.h>

#include "files/server/file_view.hpp"

namespace reprise::files {
namespace {

constexpr const char* use_note_name = "has-task-file-uses";

}  // namespace

bool TaskFileUses::has_uses() {
  if (const std::uint64_t epoch = view_.get_role().epoch; std::exchange(epoch_, epoch) != epoch)
    has_uses_ = epoch > 1 && view_.get_journal().is_created() && view_.get_journal().read_note(use_note_name);
  return has_uses_;
}

std::uint64_t TaskFileUses::hash_state(const FileState& file, Dependence dependence) {
  if (!file.exists()) return 0;
  return dependence == Dependence::content ? view_.get_records().get_hashes().compute_fingerprint(file).hash
                                           : file.size + 1;
}

void TaskFileUses::record_use(const FileState& file, Dependence dependence, std::uint64_t position) {
  const bool is_task_file = file.source == FileSource::task;
  if ((file.exists() && file.kind != FileKind::regular) ||
      (is_task_file ? !file.exists() : file.source != FileSource::original || !has_uses()))
    return;
  VersionJournal& journal = view_.get_journal();
  const std::string name =
      view_.get_note_name(dependence == Dependence::content ? "used-content" : "used-size", file.path);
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
    if (!is_first_state) journal.write_note(name + "-changed", position);
    return;
  }
  // After the checkpoint, a task of another node may have written it again.
  if (position < first_position || (view_.get_role().is_executing && position != first_position) ||
      (is_first_state && journal.read_note(name + "-changed").value_or(max_position) > position))
    return;
  throw ChangedInputError(
      fmt::format("code outside tasks uses {}, which a task has written, and which has changed since its first use. "
                  "Declare it as an output file of that task, or name it in {} if a repeat may see its last content",
                  view_.format_path(file.path), direct_paths_variable));
}

std::string TaskFileUses::get_removal_note_name(const std::string& path, std::uint64_t position) const {
  return view_.get_note_name(fmt::format("removed-{}", position), path);
}

void TaskFileUses::record_removal(const FileState& file, std::uint64_t position) {
  if (view_.get_role().is_writer() && file.source == FileSource::task && file.kind == FileKind::regular)
    view_.get_journal().write_note(get_removal_note_name(file.path, position), file.size);
}

std::optional<std::uint64_t> TaskFileUses::find_removed_size(const std::string& path, std::uint64_t position) {
  if (view_.get_role().is_writer() || position == 0 || !view_.get_journal().is_created()) return std::nullopt;
  return view_.get_journal().read_note(get_removal_note_name(path, position));
}

}  // namespace reprise::files
