#include "files/server/input_parts.hpp"

#include <fmt/format.h>

#include <set>

#include "encoding/structure_codec.hpp"
#include "files/server/local_file_system.hpp"
#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

constexpr std::size_t max_latest_part_count = 64;
constexpr const char* archive_directory_name = "input-parts";

bool is_same_part(const InputPart& left, const InputPart& right) {
  return left.path == right.path && left.name == right.name;
}

}  // namespace

const PartArchive& InputParts::get_journal_archive() {
  if (!journal_archive_) journal_archive_.emplace(journal_.get_home_directory() / archive_directory_name);
  return *journal_archive_;
}

const PartArchive& InputParts::get_own_archive() {
  if (own_archive_) return *own_archive_;
  if (!has_other_machines_ || is_on_local_file_system(journal_.get_home_directory()))
    return own_archive_.emplace(get_journal_archive());
  return own_archive_.emplace(log_.get_options().directory + '-' + archive_directory_name);
}

bool InputParts::is_in_history(const InputPart& entry) const {
  return entry.epoch >= min_epoch_ && !history_.is_abandoned(entry.position, entry.epoch);
}

bool InputParts::is_changed_by_run(const std::string& path) {
  const std::string real_path = std::filesystem::weakly_canonical(path);
  const auto members = get_descendants(journal_.get_versions(), real_path);
  return members.begin() != members.end() || journal_.get_versions().contains(real_path);
}

bool InputParts::compare_entries(const InputPart& part, const std::vector<InputPart>& entries, bool& is_stored) {
  const std::string path = expand_path(part.path, working_directory_);
  bool is_known = false;
  for (const InputPart& entry : entries) {
    const bool is_of_invocation = entry.epoch >= log_.get_options().first_epoch;
    if (!is_same_part(entry, part) || (!is_of_invocation && (!is_in_history(entry) || history_.is_accepted(path))))
      continue;
    // A task may have written the file without declaring it.
    if (entry.hash != part.hash && !log_.is_excluded(std::filesystem::weakly_canonical(path)))
      throw_changed_input(part.path, "the values that the run has used, or their times, units or coordinates, differ");
    is_known = true;
    is_stored |= is_in_history(entry) && entry.hash == part.hash && entry.position <= part.position &&
                 (entry.stamp == part.stamp || has_other_machines_);
  }
  return is_known;
}

bool InputParts::add_part(const InputPart& part, const PartArchive& archive) {
  bool is_stored = false;
  bool is_known = compare_entries(part, latest_parts_, is_stored);
  if (archive.get_directory() != get_journal_archive().get_directory())
    is_known |= compare_entries(part, get_journal_archive().find_entries(part), is_stored);
  is_stored = false;
  is_known |= compare_entries(part, archive.find_entries(part), is_stored);
  if (!is_stored) archive.append_part(part);
  return is_known;
}

void InputParts::record_part(InputPart part, const std::string& file_path) {
  part.path = shorten_path(part.path, working_directory_);
  part.epoch = role_.epoch;
  if (has_other_machines_) log_.share_start_time();
  if (!add_part(part, get_own_archive()) && !file_path.empty())
    repeated_inputs_.require_unchanged_input(std::filesystem::weakly_canonical(file_path), true);
  unsent_parts_.push_back(std::move(part));
  // On one machine, rank 0 has the archive already.
  if (!has_other_machines_ && unsent_parts_.size() > max_latest_part_count) unsent_parts_.pop_front();
}

void InputParts::record_copy(InputPart part, const FileState& file, const std::vector<std::string>& members) {
  part.path = shorten_path(part.path, working_directory_);
  part.name = fmt::format("copy {:x} {}", log_.get_options().invocation_id, part.name);
  part.epoch = role_.epoch;
  std::vector<std::string> locations;
  for (const std::string& member : members) locations.push_back(file.location + '/' + member);
  HashQueue::Hash hash = file.is_directory() ? hashes_.start_member_hash(locations) : hashes_.start_whole_hash(file);
  if (!file.is_directory()) locations = {file.location};
  pending_copies_.push_back({std::move(part), std::move(locations), std::move(hash)});
}

std::size_t InputParts::count_unverified_buckets() const {
  if (!role_.has_rank_zero || !has_parts_) return 0;
  return is_resume_ ? PartArchive::bucket_count : 1;
}

std::vector<InputPart> InputParts::list_unverified_parts(std::size_t bucket) {
  std::vector<InputPart> entries = is_resume_ ? get_journal_archive().read_bucket(bucket) : std::vector<InputPart>();
  if (bucket == 0) entries.insert(entries.begin(), latest_parts_.begin(), latest_parts_.end());
  journal_.read_new_entries({});
  // No entry is copied, since a bucket may be a large part of the agent's memory.
  for (InputPart& entry : entries) entry.path = expand_path(entry.path, working_directory_);
  std::erase_if(entries, [this](const InputPart& entry) {
    return entry.position >= checkpoint_position_ || !is_in_history(entry) ||
           (is_resume_ && history_.is_accepted(entry.path)) ||
           (!journal_.get_versions().empty() && is_changed_by_run(entry.path));
  });
  std::set<std::pair<std::string_view, std::string_view>> later_keys;
  std::vector<bool> are_superseded(entries.size());
  for (std::size_t index = entries.size(); index-- != 0;)
    are_superseded[index] = !later_keys.emplace(entries[index].path, entries[index].name).second;
  std::erase_if(entries, [&](const InputPart& entry) { return are_superseded[&entry - entries.data()]; });
  return entries;
}

void InputParts::verify_part(InputPart part) {
  part.path = shorten_path(part.path, working_directory_);
  bool is_stored = false;
  compare_entries(part, latest_parts_, is_stored);
  compare_entries(part, get_journal_archive().find_entries(part), is_stored);
  get_journal_archive().append_part(part);
  for (InputPart& entry : latest_parts_) entry.stamp = is_same_part(entry, part) ? part.stamp : entry.stamp;
}

std::string InputParts::take_new_parts() {
  for (; !pending_copies_.empty(); pending_copies_.pop_front()) {
    PendingCopy& copy = pending_copies_.front();
    if (!is_ready(copy.hash)) throw RetryRequest{};
    copy.part.hash += copy.hash.get();
    // Another machine may have hashed a file before its change.
    const auto has_changed = [this](const std::string& path) {
      return read_change_time(path) > log_.share_start_time();
    };
    if (std::ranges::none_of(copy.locations, has_changed)) unsent_parts_.push_back(copy.part);
  }
  const std::deque<InputPart> parts = std::exchange(unsent_parts_, {});
  return parts.empty() ? "" : storage::encode(std::vector(parts.begin(), parts.end()));
}

void InputParts::merge_parts(std::string_view bytes) {
  has_parts_ = true;
  for (InputPart& part : storage::decode<std::vector<InputPart>>(bytes)) {
    if (has_other_machines_) add_part(part, get_journal_archive());
    const auto known = std::ranges::find_if(latest_parts_, std::bind_front(is_same_part, std::cref(part)));
    if (known != latest_parts_.end()) {
      if (part.position < known->position) *known = std::move(part);
    } else if (latest_parts_.size() < max_latest_part_count) {
      latest_parts_.push_back(std::move(part));
    } else if (InputPart& oldest = *std::ranges::min_element(latest_parts_, {}, &InputPart::position);
               oldest.position < part.position) {
      oldest = std::move(part);
    }
  }
}

std::string InputParts::encode_latest_parts() const {
  return has_parts_ ? storage::encode(std::tie(min_epoch_, latest_parts_)) : "";
}

void InputParts::expect_parts(std::string_view bytes, std::uint64_t position, bool is_resume) {
  min_epoch_ = log_.get_options().first_epoch;
  latest_parts_.clear();
  has_parts_ = !bytes.empty();
  checkpoint_position_ = position;
  is_resume_ = is_resume;
  if (bytes.empty() || (is_resume && role_.is_changed_input_accepted)) return;
  std::tie(min_epoch_, latest_parts_) = storage::decode<std::pair<std::uint64_t, std::vector<InputPart>>>(bytes);
  if (is_resume) std::erase_if(latest_parts_, [&](const InputPart& part) { return part.position >= position; });
}

}  // namespace reprise::files
