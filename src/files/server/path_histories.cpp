#include "files/server/path_histories.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <random>
#include <utility>

#include "files/output_hash.hpp"
#include "files/server/file_view.hpp"
#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

constexpr const char* local_directory_note_kind = "local-directory";
constexpr const char* local_hash_note_kind = "local-hash";

/// Under `local`, other outputs arrive in a store at any time, so all directories have the time 0.
std::optional<std::int64_t> read_identifying_time(const PathHistory& history, const std::string& path) {
  const FileAttributes file = read_attributes(path);
  if (!file.exists()) return std::nullopt;
  return file.is_directory() && !history.is_local_creation ? read_modification_time(path) : file.modification_time;
}

}  // namespace

Path PathHistories::get_link(const std::string& path) {
  return view_.get_journal().get_output_directory() / "histories" / view_.get_note_name("path", path);
}

LegacyHistories& PathHistories::get_legacy_histories() {
  return legacy_histories_ ? *legacy_histories_ : legacy_histories_.emplace(view_.get_journal().get_output_directory());
}

PathHistory PathHistories::read_history(const std::string& path) {
  std::error_code error;
  const Path text = read_symlink(get_link(path), error);
  if (!error) return decode_history(text.native());
  return get_legacy_histories().read_history(view_.format_path(path), view_.format_path(get_parent_path(path) + "/."));
}

void PathHistories::write_history(const std::string& path, const PathHistory& history) {
  real_hashes_.erase(path);
  const Path link = get_link(path);
  static const std::string new_name = fmt::format("new-{:08x}", std::random_device()());
  const Path new_link = link.parent_path() / new_name;
  const std::string text = encode_history(history);
  std::error_code error;
  create_symlink(text, new_link, error);
  if (error) {
    remove(new_link, error);
    create_directories(link.parent_path(), error);
    if (!error) create_symlink(text, new_link, error);
  }
  // A power loss must not bring the hash of an earlier version back, nor may a full disk keep it.
  if (std::error_code ignored; is_symlink(link, ignored)) view_.get_journal().add_unsynced_path(link.parent_path());
  if (!error) rename(new_link, link, error);
  if (!error) return;
  std::error_code ignored;
  remove(link, ignored);
  if (is_space_error(error.value()))
    throw FullDiskError(fmt::format("cannot record the output {} in {}: {}", view_.format_path(path),
                                    link.parent_path().string(), error.message()));
}

void PathHistories::add_publication(const std::string& path, const std::string& location, Publication publication) {
  const ViewOptions& options = view_.get_options();
  PathHistory history = read_history(path);
  const std::optional<std::int64_t> replaced_time = read_identifying_time(history, path);
  if (!replaced_time) history.is_local_creation = options.are_outputs_local;
  const std::optional<std::int64_t> time = read_identifying_time(history, location);
  if (!time) return;  // Another node of this machine has superseded it.
  if (publication.modification_time == Publication::unknown_time) publication.modification_time = *time;
  publication.epoch = view_.get_role().epoch;
  history.add_publication(publication, replaced_time);
  // There, a rank 0 with another journal may publish the same path.
  if (options.has_other_machines() && !is_within(path, options.working_directory)) history.hashed_positions.reset();
  // An extension of the run needs the history too.
  if (history.creation_position && history.is_local_creation) view_.get_journal().try_write_note(usage_note_name, 1);
  write_history(path, history);
  // An output inside a store changes the hash of that.
  for (std::string parent = get_parent_path(path); !parent.empty(); parent = get_parent_path(parent)) {
    if (view_.get_overlay().has_source(parent, FileSource::output)) forget_content(parent);
  }
}

void PathHistories::confirm_local_output(const std::string& path, std::uint64_t position, std::uint64_t hash) {
  view_.get_journal().write_note(view_.get_note_name(local_directory_note_kind, get_parent_path(path) + "/."), 1);
  if (position == max_position) return;
  PathHistory history = read_history(path);
  Publication publication{PublicationKind::local, position, hash, view_.get_role().epoch};
  // A node that shares the directory may have written the history at the same time as add_publication().
  if (const auto time = read_identifying_time(history, path); time && history.find_publication(*time, true) == nullptr)
    publication.modification_time = *time;
  history.confirm_publication(publication);
  write_history(path, history);
}

void PathHistories::add_program_file(const std::string& path) {
  PathHistory history = read_history(path);
  std::vector<Publication>& publications = history.publications;
  const auto last = std::ranges::find_if(publications, [](const Publication& publication) {
    return publication.kind == PublicationKind::program ||
           (publication.kind != PublicationKind::local && publication.modification_time != Publication::unknown_time);
  });
  if (!history.creation_position || last == publications.end() || last->kind == PublicationKind::program) return;
  publications.insert(publications.begin(), {PublicationKind::program, last->position, 0, last->epoch});
  write_history(path, history);
}

void PathHistories::forget_content(const std::string& path) {
  if (PathHistory history = read_history(path); std::exchange(history.hashed_positions, std::nullopt))
    write_history(path, history);
}

std::optional<Publication> PathHistories::find_created_file(const std::string& path) {
  const PathHistory history = read_history(path);
  const auto time = history.creation_position ? read_identifying_time(history, path) : std::nullopt;
  const Publication* publication = time ? history.find_publication(*time) : nullptr;
  if (publication == nullptr || publication->kind == PublicationKind::local) return std::nullopt;
  return *publication;
}

bool PathHistories::is_created(const std::string& path) { return find_created_file(path).has_value(); }

bool PathHistories::has_program_file(const std::string& path) {
  const std::optional<Publication> publication = find_created_file(path);
  return publication && publication->kind == PublicationKind::program;
}

bool PathHistories::is_of_other_branch(const std::string& path) {
  const ViewRole& role = view_.get_role();
  if (role.epoch <= 1) return false;
  const auto is_foreign = [&](const Publication& publication) {
    return !view_.get_journal().get_epoch_tree().is_ancestor({publication.position + 1, publication.epoch},
                                                             {role.start_position, role.start_epoch});
  };
  if (const std::optional<Publication> publication = find_created_file(path)) return is_foreign(*publication);
  // `touch`, or a copy without times, has changed only the time.
  const PathHistory history = read_history(path);
  const Publication* last = history.creation_position ? history.find_hashed_publication() : nullptr;
  const std::optional<std::int64_t> time = read_identifying_time(history, path);
  if (last == nullptr || !time || !is_foreign(*last)) return false;
  return hash_touched_file(path, *time) == last->hash;
}

std::uint64_t PathHistories::hash_touched_file(const std::string& path, std::int64_t time) {
  const auto [hash, is_new] = touched_hashes_.try_emplace({path, time});
  if (is_new) hash->second = hash_output(path);
  return hash->second;
}

void PathHistories::record_local_hash(const std::string& path, std::uint64_t hash) {
  const std::string name = view_.get_note_name(local_hash_note_kind, path);
  unlink(view_.get_journal().get_note_path(name).c_str());
  if (hash != 0) view_.get_journal().try_write_note(name, hash);
}

std::optional<std::uint64_t> PathHistories::find_task_position(const std::string& path) {
  const PathHistory history = read_history(path);
  const std::optional<std::int64_t> time = read_identifying_time(history, path);
  const Publication* publication = time ? history.find_publication(*time, true) : nullptr;
  if (publication == nullptr || publication->position == max_position) return std::nullopt;
  return publication->position;
}

bool PathHistories::is_after_checkpoint(const std::string& path) {
  return find_task_position(path) >= view_.get_role().start_position || is_of_other_branch(path);
}

std::optional<std::uint64_t> PathHistories::find_local_creation(const std::string& path) {
  const PathHistory history = read_history(path);
  const auto time = history.is_local_creation ? read_identifying_time(history, path) : std::nullopt;
  if (!time) return std::nullopt;
  if (history.find_publication(*time, true) != nullptr) return history.creation_position;
  // See is_of_other_branch().
  const std::optional<std::uint64_t> hash =
      view_.get_journal().read_note(view_.get_note_name(local_hash_note_kind, path));
  return hash && view_.get_role().epoch > 1 && hash == hash_touched_file(path, *time) ? history.creation_position
                                                                                      : std::nullopt;
}

bool PathHistories::is_in_local_directory(const std::string& path) {
  const std::string directory = get_parent_path(path) + "/.";
  return view_.get_journal().read_note(view_.get_note_name(local_directory_note_kind, directory)) ||
         get_legacy_histories().is_local_directory(view_.format_path(directory));
}

bool PathHistories::has_local_version(const FileState& file, std::uint64_t position) {
  std::vector<Publication> publications = read_history(file.first_path).publications;
  std::erase_if(publications, std::not_fn(&Publication::is_confirmed_local));
  view_.get_journal().try_write_note(usage_note_name, 1);  // An extension of the run needs the history too.
  const InputRecords& records = view_.get_records();
  // Version 0.4.0 kept no history, so only the file itself shows that it has published the output here.
  if (publications.empty()) return records.precedes_upgrade(file.version - 1);
  // The points of an index launch have successive positions. A failed epoch or another branch may have published since.
  return std::ranges::any_of(publications, [&](const Publication& entry) {
    return entry.position + 1 >= file.version && entry.position < position && entry.hash == publications.front().hash &&
           !records.is_of_other_branch(entry.position, entry.epoch);
  });
}

std::uint64_t PathHistories::hash_real_file(const std::string& path) {
  if (!real_hashes_.contains(path)) real_hashes_[path] = view_.get_records().get_hashes().start_output_hash(path);
  if (!is_ready(real_hashes_.at(path))) throw RetryRequest{};
  return real_hashes_.at(path).get();
}

bool PathHistories::has_other_content(const std::string& path, const OutputLaunches& launches) {
  const PathHistory history = read_history(path);
  const Publication* last = history.find_hashed_publication();
  if (last == nullptr) return false;
  const auto [first_position, last_position] = history.hashed_positions.value();
  if (launches.task_position >= first_position && launches.task_position <= last_position)
    return hash_real_file(path) != last->hash;
  if (launches.is_predicated && launches.task_position > last_position) return false;
  // The publisher compares a delivered file with the checkpoint's copies.
  if (last->kind == PublicationKind::delivered) return false;
  // The journal is from another time than the checkpoint, unless another machine has published that version.
  return !view_.get_options().has_other_machines() || hash_real_file(path) == last->hash;
}

}  // namespace reprise::files
