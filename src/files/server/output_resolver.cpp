#include "files/server/output_resolver.hpp"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <csignal>

#include "files/server/directory_listing.hpp"
#include "files/server/local_publications.hpp"
#include "files/server/predicated_outputs.hpp"
#include "files/server/system_files.hpp"
#include "files/server/version_retention.hpp"
#include "files/server/writer_notes.hpp"

namespace reprise::files {
namespace {

/// The token of the journal of the writer, once that has used an output.
constexpr const char* token_note_name = "journal-token";
/// A thread or a process cannot make the runtime publish an output. After this time, it asks for synchronous outputs.
constexpr std::uint64_t publication_timeout_milliseconds = 2000;
constexpr std::uint64_t writer_timeout_milliseconds = 600'000;
/// After this time, a journal that only an earlier epoch has claimed is assumed not to be shared with the writer.
constexpr std::uint64_t claim_timeout_milliseconds = 30'000;
/// The members of a directory are sent in pages, each of which fits in a message. The last page is not full.
constexpr std::size_t members_per_page = 1000;

bool is_running(pid_t pid) { return pid != 0 && kill(pid, 0) == 0; }

std::string get_output_note_name(std::uint64_t key) { return fmt::format("{}{:016x}", output_note_prefix, key); }

std::string get_page_note_name(std::uint64_t key, std::size_t page_index) {
  return fmt::format("{}-{}", get_output_note_name(key), page_index);
}

nlohmann::json encode_attributes(const FileAttributes& file) {
  return {file.kind, file.mode, file.size, file.modification_time};
}

FileAttributes decode_attributes(const nlohmann::json& note) {
  return {note.at(0), note.at(1), note.at(2), note.at(3)};
}

[[noreturn]] void throw_missing_store(const std::string& name) {
  throw Error(
      fmt::format("code outside tasks uses the files of {}, which only the machine of a former rank 0 has", name));
}

/// A checkpoint does not imply that the other nodes' child processes and other threads have made the same call.
WriterNotes::Expiry compute_note_expiry(const Access& access) {
  const std::chrono::milliseconds delay(access.caller.can_wait ? 0 : writer_timeout_milliseconds);
  return {access.caller.position, std::chrono::steady_clock::now() + delay};
}

}  // namespace

OutputResolver::OutputResolver(FileView& view, Counters& counters)
    : view_(view),
      options_(view.get_options()),
      role_(view.get_role()),
      journal_(view.get_journal()),
      records_(view.get_records()),
      overlay_(view.get_overlay()),
      usages_(view.get_usages()),
      counters_(counters),
      requests_(counters) {}

// A task cannot wait for an output: it may occupy the only worker, or the thread that would confirm the output.
void OutputResolver::require_synchronous_outputs(const FileState& file, const Access& access) const {
  if (is_task_using_output(file, access) && !role_.are_outputs_synchronous && is_running(view_.get_issuing_pid()))
    throw OutputConflictError(fmt::format("a task uses the output file {}", view_.format_path(file.path)));
}

bool OutputResolver::has_separate_directory(std::uint64_t version) const {
  // The writer claims the journal at the launch of an output.
  const std::uint64_t min_epoch = version > role_.start_position ? role_.epoch : 1;
  return options_.has_other_machines() && !role_.has_rank_zero && journal_.get_writer_epoch() < min_epoch;
}

void OutputResolver::require_local_output(const FileState& file, const Access& access) {
  if (!is_task_using_output(file, access) || !options_.has_other_machines()) return;
  const bool has_other_directory = has_separate_directory(file.version);
  bool is_left_over = has_other_directory && is_within(file.first_path, options_.working_directory);
  if (options_.are_outputs_local) {
    const bool is_declared = overlay_.contains(file.path);
    const bool may_differ = (is_left_over && view_.get_file_system_key(file.first_path) == 0) ||
                            (is_declared && view_.get_histories().is_in_local_directory(file.first_path)) ||
                            usages_.has_predicated_output(file.first_path, file.version);
    // Rank 0 has fetched its version. The directory of a store may hold just the outputs inside it.
    is_left_over = !role_.has_rank_zero && file.kind == FileKind::regular && may_differ &&
                   !view_.get_histories().has_local_version(file, access.caller.position);
  }
  // A store has no other members than those of a visible directory.
  const bool is_missing =
      !file.exists() && overlay_.contains(file.path) && (has_other_directory || options_.are_outputs_local);
  if (!is_left_over && !is_missing) return;
  throw Error(
      fmt::format("a task uses the output file {}, which needs a working directory that all nodes share; use "
                  "a field or a task's result instead",
                  view_.format_path(file.path)));
}

void OutputResolver::require_publication(const FileState& file, const Access& access) {
  if (file.version <= published_position_) return;
  if (access.caller.can_wait) throw RetryRequest{};
  if (!is_running(view_.get_issuing_pid())) return;  // A wrapper script examines what a failed program has left.
  const OutputLaunches& launches = usages_.use_path(file.first_path).output;
  const bool is_first_output = launches.is_creation && launches.last_version == file.version;
  if (is_first_output && read_attributes(file.first_path).exists()) return;
  if (role_.are_outputs_synchronous ||
      (is_first_output && access.waited_milliseconds < publication_timeout_milliseconds))
    throw RetryRequest{};
  throw OutputConflictError(
      fmt::format("another thread or process of the program uses the output file {}", view_.format_path(file.path)));
}

void OutputResolver::require_delivery(const FileState& file, const Access& access) {
  // The members of a store come with it.
  if (options_.are_outputs_local && role_.is_writer() && file.source == FileSource::output &&
      access.caller.scope != Scope::runtime && overlay_.contains(file.path) && file.path == file.first_path) {
    records_.record_output_use();
    requests_.require_delivery(file);
    if (requests_.has_missed_delivery(file)) require_final_output(view_, file);
    check_predicated_output(view_, file);
  }
}

bool OutputResolver::is_missing_output(const FileState& file) const {
  return role_.is_writer() && file.source == FileSource::output && missing_outputs_.contains(file.first_path);
}

void OutputResolver::resolve_missing_output(FileState& file) const {
  const FileAttributes& attributes = missing_outputs_.at(file.first_path);
  if (!file.exists()) file.kind = FileKind::regular;  // It is the member of a store.
  file.size = attributes.size;
  file.mode = attributes.mode != 0 ? attributes.mode : get_default_mode(file.kind);
}

void OutputResolver::resolve_output_for_program(FileState& file, const Access& access) {
  if (!role_.is_writer()) {
    wait_for_writer(file, access);
    // This node cannot read the content.
    if (const auto attributes = find_output_attributes(file, access)) static_cast<FileAttributes&>(file) = *attributes;
    // The writer adds to its journal before it sends the note, and that journal may be this one after all.
    if (journal_.read_new_entries(file.first_path)) throw RetryRequest{};
    view_.set_uncertain_path(file.path);
    file.is_complete = file.is_remote = true;
    return;
  }
  require_publication(file, access);
  if (is_missing_output(file)) return resolve_missing_output(file);
  require_delivery(file, access);
  // The journal is about to record the outputs inside a store too.
  for (const auto& [path, change] : overlay_.list_descendants(file.path)) {
    if (change.source == FileSource::output)
      require_delivery({{}, path, FileSource::output, "", change.first_path, change.version}, access);
  }
  view_.resolve_version(file, false, internal_access);
  // A history has the members of all its records, which matter only once the program enters it.
  if (file.is_directory() && view_.get_history_stores().is_history(file.path)) return keep_version(view_, file, {});
  keep_tree(view_, file, {});
  // Its task was skipped. A repeat of that launch must not take a later file for the original.
  if (!file.exists() && overlay_.contains(file.path) && journal_.find_version(file.first_path, 0) == nullptr)
    journal_.add_version({{}, file.first_path, 0, 0, 0});
  file.is_complete = file.is_directory();
}

std::optional<FileAttributes> OutputResolver::find_output_attributes(const FileState& file,
                                                                     const Access& access) const {
  const std::uint64_t key = view_.get_content_key(file);
  const bool expects_note = options_.has_other_machines() && role_.is_executing && overlay_.contains(file.path);
  // This epoch writes the outputs after its checkpoint again.
  const bool is_rewritten = expects_note && file.version > role_.start_position;
  const auto& outputs = records_.get_writer_records().outputs;
  if (const auto output = outputs.find(outputs.contains(key) ? key : view_.get_legacy_output_key(file));
      output != outputs.end() && !is_rewritten)
    return output->second;
  if (!expects_note) return std::nullopt;
  const auto note = options_.writer_notes->find_note(get_output_note_name(key), is_rewritten ? role_.epoch : 0);
  if (!note) retry_until_timeout(file, access);
  return decode_attributes(*note);
}

void OutputResolver::publish_output_attributes(const FileState& file, const Access& access) {
  const std::uint64_t key = view_.get_content_key(file);
  // A repeat assumes that an output without a record exists.
  if (!file.exists()) records_.record_output(key, file);
  if (!options_.has_other_machines()) return;
  options_.writer_notes->publish_note(token_note_name, role_.epoch, journal_.get_token());
  options_.writer_notes->publish_note(get_output_note_name(key), role_.epoch, encode_attributes(file),
                                      compute_note_expiry(access));
}

void OutputResolver::publish_store_members(const FileState& directory, const Access& access) {
  if (directory.source != FileSource::output || access.caller.scope != Scope::program || !role_.is_writer()) return;
  const std::uint64_t key = view_.get_content_key(directory);
  const WriterNotes::Expiry expiry = compute_note_expiry(access);
  WriterNotes* notes = options_.writer_notes;
  std::size_t page_count = 0;
  while (notes != nullptr && notes->renew_note(get_page_note_name(key, page_count), role_.epoch, expiry)) ++page_count;
  const bool needs_notes = notes != nullptr && page_count == 0;
  if (!needs_notes && records_.find_listing(key) != nullptr) return;
  WriterRecords::Listing listing = list_entries(view_, directory, internal_access);
  std::erase_if(listing, [&](const auto& entry) { return overlay_.contains(directory.path + '/' + entry.first); });
  if (needs_notes) {
    std::vector<nlohmann::json::array_t> pages(listing.size() / members_per_page + 1);
    for (std::size_t index = 0; const auto& [name, kind] : listing) {
      // JSON needs UTF-8, and a file name may have any bytes.
      pages[index++ / members_per_page].push_back(nlohmann::json::array(
          {absl::CEscape(name), encode_attributes(view_.resolve_entry(directory, name, internal_access))}));
    }
    for (auto& page : pages)
      notes->publish_note(get_page_note_name(key, page_count++), role_.epoch, std::move(page), expiry);
  }
  records_.record_listing(key, directory.version, std::move(listing));
}

const OutputResolver::StoreMembers* OutputResolver::find_store_members(const FileState& directory,
                                                                       const Access& access) {
  const std::uint64_t key = view_.get_content_key(directory);
  const std::tuple cache_key{key, role_.epoch, role_.is_executing};
  CachedMembers& cached = store_members_[directory.path];
  if (cached.cache_key == cache_key) return &cached.members;
  StoreMembers members;
  if (options_.has_other_machines() && role_.is_executing) {
    for (std::size_t page_index = 0; members.size() == page_index * members_per_page; ++page_index) {
      const auto page = options_.writer_notes->find_note(get_page_note_name(key, page_index), role_.epoch);
      if (!page) retry_until_timeout(directory, access);
      for (const nlohmann::json& member : *page) {
        std::string name;
        absl::CUnescape(member.at(0).get<std::string>(), &name);
        members[name] = decode_attributes(member.at(1));
      }
    }
  } else if (const WriterRecords::Listing* listing = records_.find_listing(
                 records_.find_listing(key) != nullptr ? key : view_.get_legacy_output_key(directory))) {
    for (const auto& [name, kind] : *listing) members[name] = {kind, get_default_mode(kind)};
  } else {
    return nullptr;
  }
  cached = {cache_key, std::move(members)};
  return &cached.members;
}

void OutputResolver::resolve_store_member(const FileState& directory, FileState& file, const Access& access) {
  if (access.caller.scope == Scope::program && is_missing_output(directory) && !file.exists())
    throw_missing_store(view_.format_path(directory.path));
  publish_store_members(directory, access);
  if (!directory.is_remote || file.is_kept) return;
  const StoreMembers* members = find_store_members(directory, access);
  file.may_exist_elsewhere = members == nullptr;
  const std::string name = get_file_name(file.path);
  if (members == nullptr || !members->contains(name)) return;
  // A recorded listing has no attributes. A member whose attributes the program has seen has its own record.
  const auto recorded_attributes = role_.is_executing ? std::nullopt : find_output_attributes(file, access);
  static_cast<FileAttributes&>(file) = recorded_attributes.value_or(members->at(name));
  file.is_complete = file.is_remote = true;
}

void OutputResolver::add_store_members(const FileState& directory, const Access& access,
                                       std::map<std::string, FileKind>& entries) {
  if (const StoreMembers* members = directory.is_remote ? find_store_members(directory, access) : nullptr) {
    for (const auto& [name, attributes] : *members) entries[name] = attributes.kind;
  }
  if (!is_missing_output(directory)) return;
  if (access.caller.scope == Scope::program) throw_missing_store(view_.format_path(directory.path));
  add_entry_names(missing_outputs_, directory.path, entries);
}

void OutputResolver::wait_for_writer(const FileState& file, const Access& access) {
  if (!role_.is_executing || role_.has_rank_zero) return;
  // The writer claims the journal at the launch, and so before the output is confirmed.
  if (file.version > published_position_ && access.caller.can_wait) throw RetryRequest{};
  if (journal_.get_writer_epoch() < role_.epoch && options_.has_other_machines()) {
    // An output of an earlier epoch implies no claim by the writer of this one, which may still be starting.
    if (journal_.get_writer_epoch() == 0 || file.version > role_.start_position || has_claim_timed_out_) return;
    // A former coordinator has a journal with an earlier writer, but does not share it with this one.
    if (const auto token = options_.writer_notes->find_note(token_note_name, role_.epoch)) {
      if (*token != journal_.get_token()) return;
    }
    if (access.waited_milliseconds < claim_timeout_milliseconds) throw RetryRequest{};
    has_claim_timed_out_ = true;
    return;
  }
  retry_until_timeout(file, access);
}

void OutputResolver::retry_until_timeout(const FileState& file, const Access& access) const {
  constexpr std::uint64_t long_wait_milliseconds = 5000;
  if (access.waited_milliseconds >= long_wait_milliseconds) ++counters_.long_wait_count;
  if (access.waited_milliseconds < writer_timeout_milliseconds) throw RetryRequest{};
  throw Error(fmt::format("code outside tasks uses the output file {} on this node, but not on rank 0",
                          view_.format_path(file.path)));
}

bool OutputResolver::is_published_for_reader(const std::string& path, const Access& access) {
  const OverlayEntry* change = overlay_.find_entry(path);
  if (access.caller.scope != Scope::program || !role_.is_executing || role_.has_rank_zero || change == nullptr)
    return false;
  const OverlayEntry& output = *change;
  if (output.source != FileSource::output || output.first_path != path || output.version > published_position_ ||
      read_attributes(path).kind != output.kind) {
    return false;
  }
  // The writer adds to the journal before it changes the real file.
  journal_.read_new_entries(path);
  return view_.find_kept_version({{}, path, FileSource::output, "", path, output.version}) == nullptr;
}

}  // namespace reprise::files
