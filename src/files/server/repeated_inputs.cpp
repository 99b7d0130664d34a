#include "files/server/repeated_inputs.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

using Mark = InputLog::Mark;

/// A task may use a new temporary name each time, and each mark is a file.
constexpr std::uint64_t max_marked_task_file_count = 1000;
constexpr const char* unlogged_change_cause = "it has changed during the run, and a failed machine may have used it";

}  // namespace

void throw_changed_input(std::string_view name, std::string_view cause, bool is_declared) {
  throw ChangedInputError(
      fmt::format("the input file {} has changed, or differs between nodes: {}. Restore it{}", name, cause,
                  is_declared ? "" : ", or pass --accept-changed-program with --resume or the same --resume-from"));
}

bool RepeatedInputs::is_changed_by_run(const std::string& path) {
  journal_.read_new_entries({});
  return log_.get_history(path).is_changed_by_run || journal_.get_versions().contains(path) || log_.is_excluded(path) ||
         log_.has_mark(Mark::task_files, get_parent_path(path)) || journal_.is_changed_by_other_writer(path);
}

void RepeatedInputs::refuse_change(const std::string& path, std::string_view cause) {
  if (!is_changed_by_run(path)) throw_changed_input(shorten_path(path, working_directory_), cause);
}

void RepeatedInputs::record_task_change(const FileState& file) {
  if (file.source != FileSource::original) return;
  if (file.exists() || ++task_file_count_ <= max_marked_task_file_count) {
    log_.add_mark(Mark::excluded, file.first_path);
  } else {
    log_.add_mark(Mark::task_files, get_parent_path(file.first_path));
  }
}

void RepeatedInputs::verify_lookup(const std::string& path, bool exists, std::uint64_t position) {
  const InputLog::History& history = log_.get_history(path);
  const InputLog::Interval& opposite = history.lookups[!exists];
  // If only a slower node had this result, rank 0 may have printed lines that follow from the other one.
  const bool is_known = history.has_both_results_in_one_log && history.lookups[exists].contains(position);
  if (!opposite.contains(position) || is_known || read_attributes(path).exists() != exists) return;
  if (position != opposite.last || (!opposite.is_wait && !log_.has_mark(Mark::appeared, path)))
    refuse_change(path, exists ? added_file_cause : "it is missing");
}

void RepeatedInputs::repeat_task_lookup(const FileState& file, const Caller& caller) {
  const std::string& path = file.first_path;
  verify_lookup(path, file.exists(), caller.position);
  if (!file.exists() && may_lack_logs() && log_.has_mark(Mark::task_input, path)) refuse_change(path, "it is missing");
  log_.add_lookup(path, file.exists(), caller);
}

void RepeatedInputs::repeat_link(const std::string& path, const std::string& target, Scope scope) {
  const std::string& first_target = log_.get_history(path).link_target;
  if (first_target.empty() && scope == Scope::task) require_unchanged_input(path, false);
  if (!first_target.empty() && first_target != target)
    refuse_change(path, fmt::format("the link led to {}, and now leads to {}", first_target, target));
  if (!role_.is_follower) log_.add_link(path, target);
}

bool RepeatedInputs::resembles_input(const std::string& path) {
  const auto siblings = get_descendants(log_.get_histories(), get_parent_path(path));
  return std::any_of(siblings.begin(), siblings.end(), [&](const auto& entry) {
    return entry.second.fingerprint && get_parent_path(entry.first) == get_parent_path(path) &&
           Path(entry.first).extension() == Path(path).extension();
  });
}

void RepeatedInputs::repeat_listing(const std::string& directory, const Caller& caller, bool is_in_journal,
                                    const std::function<bool(const std::string& name)>& holds_changes,
                                    InputLog::Names& original_names, std::map<std::string, FileKind>& entries) {
  const bool has_modules = std::ranges::any_of(original_names, is_python_entry);
  const auto& listings = log_.get_history(directory).listings;
  const auto first_run = listings.find(caller.position);
  const std::size_t index = first_run != listings.end() ? listing_counts_[{directory, caller.position}]++ : 0;
  const bool is_repeat = first_run != listings.end() && index < first_run->second.size();
  const bool is_unlogged = first_run == listings.end() && caller.scope == Scope::task && may_lack_logs();
  std::erase_if(original_names, [&](const std::string& name) {
    const std::string path = directory + '/' + name;
    const bool is_added =
        is_repeat ? !first_run->second[index]->contains(name) : is_unlogged && has_changed(path, false);
    if (!is_added || is_python_entry(name) || holds_changes(name) || is_changed_by_run(path)) return false;
    // A spare has no log, and would list the file. That is harmless in a wait, and in a listing of Python's importer.
    const bool is_wait = is_repeat && first_run->second.size() >= min_poll_count;
    if (has_other_machines_ && !is_in_journal && (has_modules ? resembles_input(path) : !is_wait))
      refuse_change(path, is_repeat ? "it was missing when the run first listed its directory" : unlogged_change_cause);
    return is_repeat && entries.erase(name) != 0;
  });
  for (const std::string& name : is_repeat && !has_modules ? *first_run->second[index] : InputLog::Names()) {
    const std::string path = fmt::format("{}/{}", directory, name);
    if (!entries.contains(name) && first_run->second.back()->contains(name) && !read_attributes(path).exists())
      refuse_change(path, "the run has listed it, and it is missing");
  }
  if (role_.is_executing) log_.add_listing(directory, caller.position, original_names);
}

bool RepeatedInputs::has_changed(const std::string& path, bool includes_content) const {
  struct stat status {};
  if (lstat(path.c_str(), &status) != 0) return false;
  const auto get_nanoseconds = [](timespec time) { return time.tv_sec * nanoseconds_per_second + time.tv_nsec; };
  const auto is_in_earlier_epoch = [&](std::int64_t time) {
    return log_.get_start_time() < time && time <= role_.start_time;
  };
  const std::int64_t change_time = get_nanoseconds(status.st_ctim);
  const std::int64_t creation_time = read_creation_time(path);
  // A write sets both times, and a rename only that of the status change, which may also stand for the creation.
  if (is_in_earlier_epoch(change_time) && (includes_content || change_time != get_nanoseconds(status.st_mtim)))
    return true;
  if (S_ISLNK(status.st_mode)) return is_in_earlier_epoch(change_time);
  return is_in_earlier_epoch(creation_time) && (!S_ISDIR(status.st_mode) || creation_time != change_time);
}

void RepeatedInputs::require_unchanged_input(const std::string& path, bool includes_content) {
  for (std::string prefix = path; may_lack_logs() && !is_within(working_directory_, prefix);
       prefix = get_parent_path(prefix)) {
    if (!has_changed(prefix, includes_content && prefix == path) || log_.has_mark(Mark::appeared, prefix) ||
        is_changed_by_run(path))
      continue;
    const auto is_set_by_program = [&](const auto& entry) { return entry.second.path == prefix; };
    if (std::ranges::none_of(journal_.get_first_attributes(), is_set_by_program))
      refuse_change(prefix, unlogged_change_cause);
  }
}

}  // namespace reprise::files
