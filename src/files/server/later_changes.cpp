#include "files/server/later_changes.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <fstream>

#include "files/server/file_view.hpp"
#include "files/server/writer_notes.hpp"

namespace reprise::files {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LaterChanges::Input, size, hash, modification_time, last_size, last_position)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LaterChanges::Evidence, invocation_id, position, start_time, token, inputs,
                                   missed_paths, directories)

namespace {

constexpr const char* evidence_name = "input-evidence";
// The evidence must fit in one message.
constexpr std::size_t max_input_count = 8192;
constexpr std::size_t max_missed_path_count = 8192;
constexpr std::size_t max_listed_name_count = 32768;

/// A descriptor needs some time to reach the program, and a set-up may open a file several times.
constexpr std::chrono::seconds min_closure_interval(1);
/// A program may keep an input open for the whole run.
constexpr std::chrono::seconds max_closure_interval(32);
/// Each search lists all open files, so the searches of a program that opens many would take quadratic time.
constexpr std::chrono::milliseconds closure_interval_per_file(10);

std::uint64_t hash_name(const std::string& name) { return XXH3_64bits(name.data(), name.size()); }

/// A program imports thousands of these files, and none grows.
bool is_package_file(const std::string& path) { return path.find("-packages/") != std::string::npos; }

bool is_unchanged(const FileAttributes& file, const LaterChanges::Input& input) {
  return file.size == input.size && file.modification_time == input.modification_time;
}

}  // namespace

std::uint64_t LaterChanges::hash_path(const std::string& path) const { return hash_name(view_.format_path(path)); }

void LaterChanges::record_opening(const FileState& file, const Fingerprint& fingerprint) {
  const std::uint64_t key = hash_path(file.first_path);
  auto& inputs = own_evidence_.inputs;
  if (is_package_file(file.first_path) || file.first_path.ends_with(".py") || excluded_keys_.contains(key) ||
      (inputs.size() == max_input_count && !inputs.contains(key)))
    return;
  inputs[key] = {fingerprint.size, fingerprint.hash, fingerprint.modification_time};
  if (file.location == file.first_path &&
      open_times_.insert_or_assign(file.first_path, std::chrono::steady_clock::now()).second)
    closure_interval_ = min_closure_interval;
}

void LaterChanges::record_lookup(const FileState& file, std::uint64_t position) {
  // The program may use the new size.
  if (const auto input = own_evidence_.inputs.find(hash_path(file.first_path));
      input != own_evidence_.inputs.end() && file.size != input->second.size)
    check_changed_input(file.first_path, {});
  if (position != 0 || is_package_file(file.first_path)) return;
  if (file.exists()) {
    own_evidence_.missed_paths.erase(hash_path(file.first_path));
  } else if (own_evidence_.missed_paths.size() < max_missed_path_count) {
    own_evidence_.missed_paths.insert(hash_path(file.first_path));
  }
}

std::set<std::string> LaterChanges::repeat_listing(const std::string& directory, std::uint64_t position,
                                                   const std::set<std::string>& names,
                                                   const std::function<bool(const std::string& name)>& may_hide) {
  const std::uint64_t key = hash_path(directory + "/.");
  // The nodes of one machine share the journal, which has the listings.
  if (!view_.get_options().has_other_machines() || excluded_keys_.contains(key)) return {};
  ListingKey& next_listing = next_listings_[key];
  const ListingKey listing{position, next_listing.first == position ? next_listing.second : 0};
  next_listing = {position, listing.second + 1};
  const Evidence* evidence = find_evidence();
  const bool has_evidence = evidence != nullptr && evidence->directories.contains(key);
  std::set<std::string> added_names;
  const auto [own_names, is_new] = own_evidence_.directories.try_emplace(key);
  name_count_ += is_new ? 1 : 0;
  for (const std::string& name : names) {
    if (has_evidence) {
      const Names& first_names = evidence->directories.at(key);
      const auto first = first_names.find(hash_name(name));
      if ((first == first_names.end() || first->second > listing) && may_hide(name)) added_names.insert(name);
    }
    // The position of another thread's listing differs between runs.
    if (!added_names.contains(name) &&
        own_names->second.try_emplace(hash_name(name), is_new ? ListingKey{} : listing).second)
      ++name_count_;
  }
  if (name_count_ > max_listed_name_count) {
    name_count_ -= own_names->second.size() + 1;
    own_evidence_.directories.erase(own_names);
    excluded_keys_.insert(key);
  }
  return added_names;
}

std::optional<Fingerprint> LaterChanges::find_read_prefix(const FileState& file) {
  const Evidence* evidence = find_evidence();
  if (evidence == nullptr || file.kind != FileKind::regular || file.location != file.first_path) return std::nullopt;
  const auto input = evidence->inputs.find(hash_path(file.first_path));
  if (input == evidence->inputs.end() || file.size <= input->second.size) return std::nullopt;
  // The copy of each machine has its own time.
  const Fingerprint prefix = view_.get_records()
                                 .get_log()
                                 .get_history(file.first_path)
                                 .fingerprint.value_or(Fingerprint{input->second.size, input->second.hash,
                                                                   input->second.modification_time, evidence->token});
  const bool is_prefix =
      prefix.size == input->second.size && view_.get_records().get_hashes().find_difference(file, prefix, true).empty();
  return is_prefix ? std::optional(prefix) : std::nullopt;
}

bool LaterChanges::is_added_file(const std::string& path) {
  const Evidence* evidence = find_evidence();
  // A machine may have had the file before the run, although that of rank 0 has not.
  return evidence != nullptr && evidence->missed_paths.contains(hash_path(path)) &&
         read_change_time(path) > evidence->start_time;
}

void LaterChanges::continue_reading(const FileState& file, bool can_reopen) {
  const std::uint64_t key = hash_path(file.first_path);
  const Evidence* evidence = find_evidence();
  if (const Input input = evidence != nullptr && evidence->inputs.contains(key) ? evidence->inputs.at(key) : Input{};
      !can_reopen || input.last_size != file.size || input.last_position > view_.get_role().start_position) {
    throw ChangedInputError(
        fmt::format("the input file {} has grown after the checkpoint, while the program had it open; --resume accepts "
                    "that",
                    view_.format_path(file.first_path)));
  }
  if (own_evidence_.inputs.contains(key)) open_times_[file.first_path] = {};
}

void LaterChanges::check_follower() {
  for (const auto& [path, open_time] : open_times_) {
    if (!is_unchanged(read_attributes(path), own_evidence_.inputs.at(hash_path(path)))) changed_paths_.insert(path);
  }
  for (const std::string& path : changed_paths_) {
    if (!view_.get_records().get_repeated_inputs().is_changed_by_run(path)) {
      throw RestartError(
          fmt::format("{} has changed while a follower had it open, so the program restarts", view_.format_path(path)));
    }
  }
}

void LaterChanges::check_changed_input(const std::string& path, const std::vector<OpenFile>& open_files) {
  const std::uint64_t key = hash_path(path);
  const FileId id = read_file_id(path);
  std::optional<std::uint64_t> end;
  for (const OpenFile& file : open_files) {
    if (file.id != id) continue;
    // The seeks of an inherited descriptor are not recorded.
    const std::int64_t offset =
        file.descriptor > STDERR_FILENO
            ? read_offset(fmt::format("/proc/{}/fd/{}", view_.get_issuing_pid(), file.descriptor))
            : -1;
    end = std::max(end.value_or(0), static_cast<std::uint64_t>(offset));
  }
  // The counter grows before the offset goes back, so it is read last.
  if (end && std::max(*end, counters_.read_ends[hash_file_id(id) % change_index_count].load()) <=
                 own_evidence_.inputs.at(key).size)
    return;
  own_evidence_.inputs.erase(key);
  excluded_keys_.insert(key);
  open_times_.erase(path);
  if (!view_.get_role().is_executing) changed_paths_.insert(path);
}

void LaterChanges::record_closures(const ListOpenFiles& list_open_files) {
  const auto now = std::chrono::steady_clock::now();
  if (now - last_closure_time_ <
      std::max<std::chrono::milliseconds>(closure_interval_, closure_interval_per_file * open_file_count_))
    return;
  last_closure_time_ = now;
  closure_interval_ = std::min(2 * closure_interval_, max_closure_interval);
  std::set<FileId> open_ids;
  for (const OpenFile& file : list_open_files()) open_ids.insert(file.id);
  open_file_count_ = std::ssize(open_ids);
  for (const auto& [path, open_time] : std::map(open_times_)) {
    if (now - open_time < min_closure_interval) {
      closure_interval_ = min_closure_interval;
    } else if (!open_ids.contains(read_file_id(path))) {
      if (!is_unchanged(read_attributes(path), own_evidence_.inputs.at(hash_path(path)))) check_changed_input(path, {});
      open_times_.erase(path);
    }
  }
}

void LaterChanges::publish_evidence(std::uint64_t position, const ListOpenFiles& list_open_files) {
  const ViewOptions& options = view_.get_options();
  std::optional<std::vector<OpenFile>> open_files;
  for (const auto& [path, open_time] : std::map(open_times_)) {
    Input& input = own_evidence_.inputs.at(hash_path(path));
    const FileAttributes file = read_attributes(path);
    if (std::exchange(input.last_size, file.size) != file.size) input.last_position = position;
    if (is_unchanged(file, input)) continue;
    if (!open_files) open_files = list_open_files();
    check_changed_input(path, *open_files);
  }
  if (own_evidence_.inputs.empty() && own_evidence_.missed_paths.empty() && own_evidence_.directories.empty()) return;
  own_evidence_.invocation_id = options.invocation_id;
  own_evidence_.position = position;
  own_evidence_.start_time = evidence_ ? evidence_->start_time : options.input_log.start_time;
  own_evidence_.token = view_.get_journal().get_token();
  // An agent that has joined since the last checkpoint needs it too.
  if (options.has_other_machines())
    return options.writer_notes->publish_note(evidence_name, view_.get_role().epoch, own_evidence_);
  // Without the evidence, a recovery refuses the changes.
  const std::string path = view_.get_journal().get_note_path(evidence_name);
  const std::string temporary_path = fmt::format("{}-{}", path, getpid());
  if (!(std::ofstream(temporary_path) << nlohmann::json(own_evidence_) << std::flush) ||
      rename(temporary_path.c_str(), path.c_str()) != 0)
    unlink(temporary_path.c_str());
}

const LaterChanges::Evidence* LaterChanges::find_evidence() {
  const ViewRole& role = view_.get_role();
  const ViewOptions& options = view_.get_options();
  // No other process of the first epoch has a checkpoint of this invocation.
  if (role.is_executing || (role.epoch == options.input_log.first_epoch && !role.is_follower)) return nullptr;
  if (!evidence_ || evidence_->position < role.start_position) {
    const nlohmann::json document =
        options.has_other_machines()
            ? options.writer_notes->find_note(evidence_name).value_or(nullptr)
            : nlohmann::json::parse(std::ifstream(view_.get_journal().get_note_path(evidence_name)), nullptr, false);
    if (document.is_object() && document.at("invocation_id") == options.invocation_id)
      evidence_ = document.get<Evidence>();
  }
  return evidence_ && evidence_->position >= role.start_position ? &*evidence_ : nullptr;
}

}  // namespace reprise::files
