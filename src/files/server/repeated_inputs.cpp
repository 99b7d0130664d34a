#include "files/server/repeated_inputs.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <deque>

#include "files/server/local_file_system.hpp"
#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

using Mark = InputLog::Mark;

/// A task may use a new temporary name each time, and each mark is a file.
constexpr std::uint64_t max_marked_task_file_count = 1000;
constexpr const char* unlogged_change_cause = "it has changed during the run, and a failed machine may have used it";

/// Differs between the versions of a file. That of a directory does not depend on its entries.
std::uint64_t hash_state(const std::string& path) {
  const FileAttributes file = read_attributes(path);
  return file.is_directory() ? read_file_id(path).second
                             : XXH3_64bits_withSeed(&file.inode, sizeof file.inode, read_change_time(path));
}

std::uint64_t hash_names(const InputLog::Names& names) {
  std::uint64_t hash = 0;
  for (const std::string& name : names) hash = XXH3_64bits_withSeed(name.data(), name.size(), hash);
  return hash;
}

}  // namespace

InputLog::Snapshot create_start_snapshot(const std::string& working_directory) {
  constexpr std::size_t max_name_count = 4096;  // For each root.
  InputLog::Snapshot snapshot;
  std::set<std::string> roots{working_directory, get_parent_path(working_directory), "/tmp"};
  for (const char* variable : {"HOME", "TMPDIR"}) {
    if (std::error_code ignored; const char* path = std::getenv(variable))
      roots.insert(std::filesystem::canonical(path, ignored));
  }
  for (const std::string& root : roots) {
    std::size_t name_count = 0;
    for (std::deque paths{root}; !paths.empty() && name_count < max_name_count; paths.pop_front()) {
      const bool should_descend = root == working_directory && is_on_local_file_system(paths.front());
      InputLog::Names names;
      std::error_code error;
      for (std::filesystem::directory_iterator entry(paths.front(), error), end;
           entry != end && ++name_count < max_name_count; entry.increment(error)) {
        const std::string& name = *names.insert(entry->path().filename()).first;
        if (should_descend && name[0] != '.' && !entry->is_symlink(error) && entry->is_directory(error))
          paths.push_back(entry->path());
      }
      if (!error && name_count < max_name_count) snapshot[paths.front()] = std::move(names);
    }
  }
  return snapshot;
}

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
  // See InputLog::has_unrepeated_miss().
  const bool may_be_wait = opposite.is_wait || (opposite.miss_count != 0 && !has_other_machines_ &&
                                                history.lookups[exists].first > position);
  if (position != opposite.last || (!may_be_wait && !log_.has_mark(Mark::appeared, path)))
    refuse_change(path, exists ? added_file_cause : "it is missing");
}

void RepeatedInputs::repeat_task_lookup(const FileState& file, const Caller& caller) {
  const std::string& path = file.first_path;
  verify_lookup(path, file.exists(), caller.position);
  const std::uint64_t repeat_count = log_.add_lookup(path, file.exists(), caller);
  if (!has_other_machines_) return;
  log_.share_start_time();
  const auto& lookups = log_.get_history(path).lookups;
  const bool is_logged = lookups[0].contains(caller.position) || lookups[1].contains(caller.position);
  if (may_lack_logs() && !is_logged && !verified_lookups_.contains({path, file.exists()})) {
    if (!log_.has_mark(Mark::awaited, path))
      file.exists() ? require_unchanged_use(path, false) : require_no_removal(path);
    verified_lookups_.emplace(path, file.exists());
  }
  file.exists() ? record_task_input(path) : record_task_miss(path);
  if (repeat_count == min_poll_count) log_.add_mark(Mark::awaited, path);
}

void RepeatedInputs::record_task_input(const std::string& path) {
  if (found_paths_.insert(path).second) log_.add_mark(Mark::task_input, path, hash_state(path));
}

void RepeatedInputs::record_task_miss(const std::string& path) {
  const bool has_room = missed_paths_.size() < max_marked_task_file_count || missed_paths_.contains(path);
  const std::string name = has_room ? path : get_parent_path(path) + '/';
  if (missed_paths_.insert(name).second) log_.add_mark(Mark::missed, name);
}

bool RepeatedInputs::has_first_state(const std::string& path) {
  for (std::string prefix = path; !is_within(working_directory_, prefix); prefix = get_parent_path(prefix)) {
    if (log_.has_mark(Mark::missed, prefix) || log_.has_mark(Mark::missed, get_parent_path(prefix) + '/')) return false;
  }
  const std::uint64_t state = hash_state(path);
  return log_.read_mark(Mark::task_input, path).value_or(state) == state;
}

void RepeatedInputs::require_unchanged_use(const std::string& path, bool includes_content) try {
  require_unchanged_input(path, includes_content);
} catch (const ChangedInputError&) {
  if (!has_all_marks() || !has_first_state(path)) throw;
}

const InputLog::Names& RepeatedInputs::get_start_names(const std::string& directory) {
  static const InputLog::Names no_names;
  const auto& snapshot = log_.get_options().start_snapshot;
  if (has_all_marks()) return no_names;
  if (const auto names = snapshot->find(directory); names != snapshot->end()) return names->second;
  if (read_change_time(directory + '/') <= log_.get_settled_time() || is_changed_by_run(directory)) return no_names;
  throw ChangedInputError(fmt::format(
      "the directory {} has changed during the run, and a task of a failed machine may have found a file in it that is "
      "now missing. Pass --resume if you have removed none, or put the run directory on a shared file system",
      shorten_path(directory, working_directory_)));
}

bool RepeatedInputs::is_removal_settled(const std::string& path) {
  const std::string directory = get_parent_path(path);
  const std::int64_t change_time = read_change_time(directory + '/');
  if (log_.get_settled_time() == log_.share_start_time()) return false;
  if (change_time != 0 && change_time <= log_.get_settled_time()) return true;
  // Otherwise this machine must have missed the file before that time, and never have found it since.
  const InputLog::History& history = log_.get_history(path);
  const auto& [absent, present] = history.lookups;
  if (absent.first < log_.get_settled_position() && (present.first == max_position || present.last < absent.first))
    return true;
  const auto& listings = log_.get_history(directory).listings;
  const auto first_unsettled = listings.lower_bound(log_.get_settled_position());
  return first_unsettled != listings.begin() &&
         std::none_of(std::prev(first_unsettled), listings.end(),
                      [&](const auto& entry) { return entry.second.back()->contains(get_file_name(path)); });
}

void RepeatedInputs::require_no_removal(const std::string& path) {
  if (is_changed_by_run(path) || read_attributes(path).exists()) return;
  const std::string directory = get_parent_path(path);
  if (!is_changed_by_run(directory)) require_unchanged_use(directory, false);
  if (is_removal_settled(path)) return;
  if (log_.has_mark(Mark::task_input, path) || get_start_names(directory).contains(get_file_name(path)))
    refuse_change(path, "it is missing");
}

void RepeatedInputs::repeat_link(const std::string& path, const std::string& target, Scope scope) {
  const std::string& first_target = log_.get_history(path).link_target;
  if (first_target.empty() && scope == Scope::task) require_unchanged_input(path, false);
  if (!first_target.empty() && first_target != target)
    refuse_change(path, fmt::format("the link led to {}, and now leads to {}", first_target, target));
  if (!role_.is_follower) log_.add_link(path, target);
}

void RepeatedInputs::repeat_listing(const std::string& directory, const Caller& caller, bool is_in_journal,
                                    const std::function<bool(const std::string& name)>& holds_changes,
                                    InputLog::Names& original_names, std::map<std::string, FileKind>& entries) {
  if (caller.is_import) return;  // The modules that it then reads are inputs.
  const auto& listings = log_.get_history(directory).listings;
  const auto first_run = listings.find(caller.position);
  const std::size_t index = first_run != listings.end() ? listing_counts_[{directory, caller.position}]++ : 0;
  const bool is_repeat = first_run != listings.end() && index < first_run->second.size();
  const std::uint64_t names_hash = caller.scope == Scope::task && has_other_machines_ ? hash_names(original_names) : 0;
  // Otherwise no task has listed the directory, or each has found the present names.
  const bool is_unlogged =
      first_run == listings.end() && caller.scope == Scope::task && may_lack_logs() &&
      (!has_all_marks() || log_.read_mark(Mark::listed, directory).value_or(names_hash) != names_hash);
  std::erase_if(original_names, [&](const std::string& name) {
    const std::string path = directory + '/' + name;
    const bool is_added =
        is_repeat ? !first_run->second[index]->contains(name) : is_unlogged && has_changed(path, false);
    if (!is_added || holds_changes(name)) return false;
    // A later task of a failed epoch has left the file.
    if (is_changed_by_run(path))
      return is_repeat && caller.scope == Scope::program && log_.has_mark(Mark::excluded, path) &&
             entries.erase(name) != 0;
    // A spare has no log, and would list the file. That is harmless in a wait.
    const bool is_wait = is_repeat && first_run->second.size() >= min_poll_count;
    if (has_other_machines_ && !is_in_journal && !is_wait)
      refuse_change(path, is_repeat ? "it was missing when the run first listed its directory" : unlogged_change_cause);
    return is_repeat && entries.erase(name) != 0;
  });
  for (const std::string& name : is_repeat ? *first_run->second[index] : InputLog::Names()) {
    const std::string path = fmt::format("{}/{}", directory, name);
    if (!entries.contains(name) && first_run->second.back()->contains(name) && !read_attributes(path).exists())
      refuse_change(path, "the run has listed it, and it is missing");
  }
  if (caller.scope == Scope::task && has_other_machines_) {
    log_.share_start_time();
    const auto require_names = [&](const InputLog::Names& names) {
      for (const std::string& name : names) {
        const std::string path = fmt::format("{}/{}", directory, name);
        if (!entries.contains(name) && !name.starts_with(hidden_name_prefix) && !read_attributes(path).exists() &&
            !is_removal_settled(path))
          refuse_change(path, "it is missing, and a task of a failed machine may have listed it");
      }
    };
    if (found_paths_.insert(directory + '/').second) log_.add_mark(Mark::listed, directory, names_hash);
    const InputLog::Names& listed_names = log_.merge_task_listing(directory, original_names);
    if (is_unlogged) require_names(listed_names);
    if (is_unlogged) require_names(get_start_names(directory));
  }
  if (role_.is_executing) log_.add_listing(directory, caller.position, original_names);
}

bool RepeatedInputs::has_changed(const std::string& path, bool includes_content) {
  struct stat status {};
  if (lstat(path.c_str(), &status) != 0) return false;
  const auto get_nanoseconds = [](timespec time) { return time.tv_sec * nanoseconds_per_second + time.tv_nsec; };
  const auto is_in_earlier_epoch = [&](std::int64_t time) {
    return log_.get_settled_time() < time && time <= role_.start_time;
  };
  const std::int64_t change_time = get_nanoseconds(status.st_ctim);
  const std::int64_t creation_time = read_creation_time(path);
  // A write sets both times, and a rename only that of the status change, which may also stand for the creation.
  if (is_in_earlier_epoch(change_time) && (includes_content || change_time != get_nanoseconds(status.st_mtim)))
    return true;
  if (S_ISLNK(status.st_mode)) return is_in_earlier_epoch(change_time);
  std::error_code ignored;
  return is_in_earlier_epoch(creation_time) &&
         (!S_ISDIR(status.st_mode) || creation_time != change_time || std::filesystem::is_empty(path, ignored));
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
