#include "files/server/base_directory.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "files/server/file_backups.hpp"
#include "files/server/task_outputs.hpp"

namespace reprise::files {
namespace {

/// The nodes have had different names, so their tasks may rely on a directory for each node.
constexpr const char* distinct_note_name = "has-distinct-base-directories";
/// Another node than the writer has nevertheless needed the outputs.
constexpr const char* common_note_name = "needs-common-base-directory";

std::string get_note_name(std::uint64_t epoch) { return fmt::format("base-directory-{}", epoch); }

}  // namespace

bool BaseDirectory::is_created_by_program(const std::string& directory) const {
  const auto change = view_.changes.find(directory);
  return change != view_.changes.end() && change->second.source == FileSource::program &&
         change->second.kind == FileKind::directory;
}

std::string BaseDirectory::read_published_path() {
  std::string text = view_.journal.read_text_note(get_note_name(view_.role.epoch));
  for (const std::uint64_t epoch : repeated_epochs_.list_epochs()) {
    if (text.empty()) text = view_.journal.read_text_note(get_note_name(epoch));
  }
  if (!text.empty()) return expand_path(text, view_.options.working_directory);
  // An extension or a branch may use a name that an earlier invocation has left as an alias.
  std::error_code ignored;
  text = view_.journal.read_text_note(get_note_name(view_.role.start_epoch));
  const std::string target = std::filesystem::canonical(path_, ignored);
  return view_.format_path(target) == text ? target : "";
}

std::optional<BaseDirectory::Alias> BaseDirectory::find_alias(const std::string& other_path) {
  if (other_path.empty() || other_path == path_) return std::nullopt;
  const std::size_t offset = std::ranges::mismatch(path_, other_path).in1 - path_.begin();
  Alias alias(path_.substr(0, path_.find('/', offset)), other_path.substr(0, other_path.find('/', offset)));
  view_.journal.read_new_entries({});
  if (path_.substr(alias.first.size()) != other_path.substr(alias.second.size()) ||
      !is_created_by_program(alias.first) || view_.journal.is_outside_copy(alias.second) ||
      view_.resolve_path(alias.second, false, internal_access).exists())
    return std::nullopt;
  return alias;
}

void BaseDirectory::select_directory(const std::string& path, const Access& access) {
  if (!path_.empty() || view_.options.are_outputs_local) return;
  path_ = path;
  for (std::string directory = path; !directory.empty(); directory = get_parent_path(directory)) {
    if (is_created_by_program(directory)) created_path_ = directory;
  }
  if (created_path_.empty() || should_keep_directory()) return;
  const std::string published_path = read_published_path();
  const std::optional<Alias> alias = find_alias(published_path);
  // Rank 0 may reach its first output before this node starts, which must not merge their directories either.
  if (!alias || (view_.role.is_executing && !view_.role.has_rank_zero && repeated_epochs_.list_epochs().empty()))
    return;
  const auto& [own_path, other_path] = *alias;
  try {
    // Without a checkpoint, all outputs are written again. The processes stay in the directory only if it is renamed.
    if (view_.role.is_writer() && read_attributes(other_path).exists()) {
      back_up_tree(view_, other_path, own_path);
      real_files_.remove_tree(other_path);
    }
    calls_.rename_file(own_path, other_path, 0, access);
  } catch (const std::system_error& error) {
    throw Error(fmt::format("cannot continue in {}, which has the earlier outputs: {}", view_.format_path(other_path),
                            error.what()));
  }
  if (created_path_ == own_path) created_path_ = other_path;
  path_ = published_path;
  view_.directory_alias = *alias;
  has_outputs_ = true;
  publish_directory();
}

void BaseDirectory::check_output(const std::string& path, const Access& access) {
  const ViewRole& role = view_.role;
  if (created_path_.empty() || checked_role_ == std::pair(role.epoch, role.is_executing) ||
      !is_within(Path(path).lexically_normal().native(), created_path_))
    return;
  has_outputs_ = true;
  if (role.is_executing && !role.has_rank_zero && view_.journal.read_text_note(get_note_name(role.epoch)).empty()) {
    view_.journal.read_new_entries({});
    const bool has_writer = view_.options.writer_notes == nullptr || view_.journal.get_writer_epoch() >= role.epoch;
    if (access.waited_milliseconds <
        (has_writer ? TaskOutputs::progress_timeout_milliseconds : TaskOutputs::claim_timeout_milliseconds))
      throw RetryRequest{};
  }
  if (role.is_executing && !role.has_rank_zero && find_alias(read_published_path()))
    view_.journal.write_note(distinct_note_name, 1);
  verify_directory();
  publish_directory();
  checked_role_ = {role.epoch, role.is_executing};
}

bool BaseDirectory::should_keep_directory() {
  return !view_.role.has_rank_zero && view_.journal.read_note(distinct_note_name) &&
         !view_.journal.read_note(common_note_name);
}

void BaseDirectory::check_staging(const std::string& path) {
  if (is_within(path, created_path_)) require_common_directory();
}

void BaseDirectory::require_common_directory() {
  if (!has_outputs_ || view_.role.has_rank_zero || common_epoch_ == view_.role.epoch) return;
  const std::string published_path = read_published_path();
  if (published_path == path_) common_epoch_ = view_.role.epoch;
  if (!find_alias(published_path)) return;
  for (const auto& [path, change] : get_descendants(view_.changes, path_)) {
    if (change.source != FileSource::task) continue;
    throw Error(
        fmt::format("this node needs the outputs in {}, but has entered another directory, in which a task has written "
                    "{}. Give the directory one name on all nodes, and each task its own file names",
                    view_.format_path(published_path), view_.format_path(path)));
  }
  view_.journal.write_note(common_note_name, 1);
  verify_directory();
}

void BaseDirectory::check_task_file(const std::string& path, int flags, const Access& access) {
  const bool is_truncation = (flags & (O_TRUNC | O_EXCL)) == O_TRUNC;
  if (access.caller.scope != Scope::task || access.caller.is_internal || created_path_.empty() ||
      (!is_truncation && truncation_positions_.empty()) || !view_.journal.read_note(common_note_name))
    return;
  const FileState file = view_.resolve_path(path, true, internal_access);
  if (file.source == FileSource::direct || !is_within(file.path, created_path_)) return;
  // The note names the node that has last truncated the file.
  const std::string note_name = view_.get_note_name(fmt::format("truncated-{}", view_.role.epoch), file.path);
  if (is_truncation) {
    truncation_positions_[file.path] = access.caller.position;
    view_.journal.remove_note(note_name);
    return view_.journal.write_note(note_name, hash_node(view_));
  }
  const auto truncation = truncation_positions_.find(file.path);
  if (truncation == truncation_positions_.end() || truncation->second != access.caller.position ||
      (flags & O_ACCMODE) == O_WRONLY ||
      view_.journal.read_note(note_name).value_or(hash_node(view_)) == hash_node(view_))
    return;
  throw Error(
      fmt::format("a task reads back {}, which a task of another node has overwritten. The nodes share that directory "
                  "because it has outputs; give each task its own file names",
                  view_.format_path(file.path)));
}

void BaseDirectory::verify_directory() {
  const std::optional<Alias> alias =
      has_outputs_ && !should_keep_directory() ? find_alias(read_published_path()) : std::nullopt;
  if (!alias) return;
  throw RestartError(fmt::format("the program has entered {}, and restarts to write its outputs to {}, as rank 0 has",
                                 view_.format_path(alias->first), view_.format_path(alias->second)));
}

void BaseDirectory::publish_directory() {
  if (!has_outputs_ || !view_.role.is_writer() || published_epoch_ == view_.role.epoch) return;
  real_files_.check_epoch();
  published_epoch_ = view_.role.epoch;
  repeated_epochs_.record_command();
  // The link serves the calls that bypass the view, and the user, to whom the program may report its own name.
  if (const auto& [own_path, other_path] = view_.directory_alias; !own_path.empty())
    std::ignore = symlink(get_file_name(other_path).c_str(), own_path.c_str());
  view_.journal.write_text_note(get_note_name(published_epoch_), view_.format_path(path_));
}

void BaseDirectory::remove_dangling_link() const {
  const std::string& link = view_.directory_alias.first;
  if (read_attributes(link).kind == FileKind::symlink && read_file_id(link) == FileId{}) unlink(link.c_str());
}

}  // namespace reprise::files
