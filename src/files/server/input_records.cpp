#include "files/server/input_records.hpp"

#include <fmt/format.h>

#include "encoding/document.hpp"
#include "files/server/local_file_system.hpp"
#include "files/server/moved_paths.hpp"
#include "files/server/system_files.hpp"

namespace reprise::files {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(WriterRecords::Prefix, size, hash, is_retained, content, mode,
                                                modification_time)

namespace {

// No input has these paths.
constexpr const char* writer_records_key = "";
constexpr const char* original_sizes_key = "/";
constexpr const char* skipped_versions_key = "..";
constexpr const char* directories_key = ".";
constexpr const char* output_use_key = "./";
constexpr const char* resumes_key = "../";
constexpr const char* start_time_key = "./.";
constexpr const char* parts_key = "../.";
constexpr const char* settled_point_key = "./..";
/// The token of a node's journal. A checkpoint has it if all nodes have sent the same one.
constexpr const char* token_key = "./../";
/// Ends the key of a record of InputRecords::record_link().
constexpr const char* link_key_suffix = "//";

constexpr std::size_t max_former_directory_count = 16;

nlohmann::json decode_document(std::string_view bytes) {
  return bytes.empty() ? nlohmann::json::object() : decode_message_pack(bytes);
}

std::string encode_document(const nlohmann::json& document) {
  return document.empty() ? "" : encode_message_pack(document);
}

std::vector<Resume> decode_resumes(const nlohmann::json& document) {
  std::vector<Resume> resumes;
  for (const nlohmann::json& item : document.value(resumes_key, nlohmann::json::array()))
    resumes.push_back({item.at(0), item.at(1), item.at(2), item.size() > 3 && item.at(3).get<bool>()});
  return resumes;
}

auto get_fields(auto& record) {
  auto& fingerprint = record.fingerprint;
  return std::tie(record.absent_position, record.present_position, record.read_position, fingerprint.size,
                  fingerprint.hash, fingerprint.modification_time, fingerprint.token, record.has_appeared,
                  record.is_declared);
}

bool has_equal_content(const Fingerprint& left, const Fingerprint& right) {
  return left.size == right.size && left.hash == right.hash &&
         (left.whole_hash == right.whole_hash || left.whole_hash == 0 || right.whole_hash == 0);
}

}  // namespace

std::vector<Resume> list_resumes(std::string_view bytes) { return decode_resumes(decode_document(bytes)); }

std::int64_t decode_start_time(std::string_view bytes) {
  return decode_document(bytes).value(start_time_key, std::int64_t{0});
}

bool has_used_outputs(std::string_view bytes) { return decode_document(bytes).contains(output_use_key); }

InputRecords::InputRecords(VersionJournal& journal, const ViewRole& role, std::string working_directory,
                           std::atomic<std::uint64_t>& record_count, OriginalLookup find_original,
                           bool has_other_machines, InputLog::Options log_options)
    : journal_(journal),
      role_(role),
      working_directory_(std::move(working_directory)),
      record_count_(record_count),
      find_original_(std::move(find_original)),
      has_other_machines_(has_other_machines),
      log_(std::move(log_options), role, journal, working_directory_),
      parts_(journal, role, working_directory_, log_, repeated_inputs_, hashes_, has_other_machines,
             {std::bind_front(&InputRecords::is_of_other_branch, this), [this](const std::string& path) {
                return !accepted_paths_.empty() && accepted_paths_.contains(std::filesystem::weakly_canonical(path));
              }}) {
  ++record_count_;  // Every checkpoint has the working directory.
}

void InputRecords::record_lookup(const FileState& file, const Caller& caller) {
  if (caller.scope == Scope::task) return repeated_inputs_.repeat_task_lookup(file, caller);
  if (role_.is_executing) log_.add_lookup(file.first_path, file.exists(), caller);
  InputRecord record = own_records_[file.first_path];
  if (record.is_present() || (record.is_absent() && !file.exists())) return;
  (file.exists() ? record.present_position : record.absent_position) = caller.position;
  add_own_record(file.first_path, record);
}

void InputRecords::record_read(const FileState& file, const Caller& caller, InputUse use) {
  const std::uint64_t position = caller.position;
  if (file.first_path == executable_path_ && use == InputUse::execution) return;
  const bool is_declared = use == InputUse::declaration;
  InputRecord& previous = own_records_[file.first_path];
  previous.is_only_executed = use == InputUse::execution && (previous.is_only_executed || !previous.is_read());
  previous.is_read_by_program |= caller.scope != Scope::task;
  InputRecord record = previous;
  if (!record.is_read() && caller.scope == Scope::task && has_other_machines_) {
    if (!has_comparable_record(file.first_path) && !log_.get_history(file.first_path).fingerprint)
      repeated_inputs_.require_unchanged_use(file.first_path, true);
    repeated_inputs_.record_task_input(file.first_path);
  }
  if (!record.is_read()) {
    record.fingerprint = hashes_.compute_fingerprint(file);
    if (has_other_machines_ && file.size > max_small_file_bytes && is_on_local_file_system(file.location))
      pending_hashes_[file.first_path] = hashes_.start_whole_hash(file);
  } else if (file.size != record.fingerprint.size || file.modification_time != record.fingerprint.modification_time) {
    // A task of another node may have updated it. See TaskUpdates.
    if (!record.is_read_by_program && log_.has_mark(InputLog::Mark::excluded, file.first_path)) return;
    verify_content(file, record, false);
  } else if (record.read_position <= position && (record.is_declared || !is_declared)) {
    return;
  }
  record.present_position = std::min(record.present_position, position);
  record.read_position = std::min(record.read_position, position);
  record.is_declared |= is_declared;
  add_own_record(file.first_path, record);
  if (role_.has_rank_zero) {
    hashes_.start_hashing(file.location, record.fingerprint);
  } else if (role_.is_executing && !has_other_machines_) {
    // Rank 0 learns of a task's input only at the next checkpoint.
    hashes_.start_hashing_once(file.location, record.fingerprint, role_.epoch);
  }
}

void InputRecords::record_part(InputPart part, const std::string& file_path) {
  parts_.record_part(std::move(part), file_path);
  ++record_count_;
}

void InputRecords::record_copy(InputPart part, const FileState& file, const std::vector<std::string>& members) {
  parts_.record_copy(std::move(part), file, members);
  ++record_count_;
}

void InputRecords::record_link(const FileState& file, std::uint64_t position) {
  const std::string key = file.linked_path + link_key_suffix;
  const auto target = own_records_.find(file.first_path);
  if (file.linked_path.empty() || target == own_records_.end() || !target->second.is_read() ||
      !link_targets_.try_emplace(key, file.first_path).second)
    return;
  if (is_resume_ && accepted_paths_.contains(file.first_path)) known_records_.erase(key);
  add_own_record(key,
                 {.present_position = position, .read_position = position, .fingerprint = target->second.fingerprint});
}

const std::string& InputRecords::get_target(const std::string& path) const {
  const auto target = link_targets_.find(path);
  return target != link_targets_.end() ? target->second : path;
}

void InputRecords::add_own_record(const std::string& path, InputRecord record) {
  record.has_appeared = record.is_absent() && record.is_present();
  record.fingerprint.token = journal_.get_token();
  verify_record(path, record);
  // Until exclude_executable(), `path` may be the executable.
  if (role_.is_executing && !executable_path_.empty()) verify_logged_read(path, record);
  if (role_.is_executing && record.is_read() && !own_records_[path].is_read()) log_read(path, record);
  if (record.has_appeared && !own_records_[path].has_appeared) log_.add_mark(InputLog::Mark::appeared, path);
  own_records_[path] = record;
  // Machines may differ in the files that the program only finds, such as the output of an earlier run.
  if (!role_.has_rank_zero && !record.is_absent() && !record.is_read()) return;
  unsent_paths_.insert(path);
  ++record_count_;
}

void InputRecords::exclude_executable(const std::string& path) {
  executable_path_ = path;
  if (own_records_.contains(path) && (!own_records_.at(path).is_read() || own_records_.at(path).is_only_executed)) {
    unsent_paths_.erase(path);
    own_records_.erase(path);
    std::erase_if(link_targets_, [&](const auto& link) {
      if (link.second != path) return false;
      unsent_paths_.erase(link.first);
      own_records_.erase(link.first);
      return true;
    });
  }
  if (!role_.is_executing) return;
  for (const auto& [input_path, record] : own_records_) verify_logged_read(input_path, record);
  require_logged_inputs();
}

void InputRecords::log_read(const std::string& path, const InputRecord& record) {
  // A newer file may be the undeclared one of another node's task, whose repeat writes or removes it again.
  const std::string& target = get_target(path);
  const bool may_be_unmarked = log_.has_mark(InputLog::Mark::task_files, get_parent_path(target)) ||
                               (has_other_machines_ && !are_on_same_mount(target, working_directory_ + '/'));
  const std::int64_t change_time = read_change_time(target);
  if (change_time != 0 && (change_time <= role_.start_time || !may_be_unmarked))
    log_.add_read(path, record.fingerprint);
}

// The code that read them runs again, and may miss one in a listing or on another machine, which leaves no record.
void InputRecords::require_logged_inputs() {
  for (const auto& [path, history] : log_.get_histories()) {
    const auto known = known_records_.find(path);
    if (history.fingerprint && (known == known_records_.end() || !known->second.is_read()) &&
        path != executable_path_ && !path.ends_with(link_key_suffix) && read_change_time(path) == 0)
      repeated_inputs_.refuse_change(path, "it is missing");
  }
}

void InputRecords::start_execution() {
  require_logged_inputs();
  for (const auto& [path, record] : own_records_) {
    verify_logged_read(path, record);
    if (record.is_read()) log_read(path, record);
    // The checkpoint has the earlier look-ups.
    if (record.absent_position == role_.start_position && !record.is_present())
      log_.add_lookup(path, false, {.position = record.absent_position});
  }
}

void InputRecords::forget_lookup(const std::string& path) {
  if (!unsent_paths_.contains(path) || own_records_.at(path).is_read()) return;
  unsent_paths_.erase(path);
  own_records_.erase(path);
}

bool InputRecords::was_absent(const std::string& path, std::uint64_t position) const {
  const auto known = known_records_.find(path);
  return known != known_records_.end() && known->second.is_absent() && position < known->second.present_position;
}

bool InputRecords::was_absent_elsewhere(const std::string& path) const {
  return was_absent(path, 0) && known_records_.at(path).fingerprint.token != journal_.get_token();
}

void InputRecords::verify_record(const std::string& path, const InputRecord& record) {
  const auto entry = known_records_.find(path);
  if (entry == known_records_.end()) return;
  InputRecord& known = entry->second;
  const bool is_same_file_system = known.fingerprint.token == record.fingerprint.token;
  if (record.is_absent() && !record.is_present() && !known.is_absent() && (known.is_read() || is_same_file_system))
    refuse_input(path, known, "it is missing");
  if (!record.is_absent() && was_absent(path, record.present_position) && (record.is_read() || is_same_file_system))
    refuse_input(path, known, added_file_cause);
  if (record.is_read() && known.is_read() && !is_shared_by_tasks(path, known, record))
    verify_fingerprint(path, record, known, is_resume_);
}

bool InputRecords::is_shared_by_tasks(const std::string& path, const InputRecord& known, const InputRecord& record) {
  const auto own = own_records_.find(path);
  return !known.is_from_checkpoint && known.fingerprint.token == record.fingerprint.token &&
         (own == own_records_.end() || !own->second.is_read_by_program) &&
         log_.has_mark(InputLog::Mark::excluded, path);
}

bool InputRecords::has_comparable_record(const std::string& path) const {
  const auto known = known_records_.find(path);
  if (known == known_records_.end() || !known->second.is_read()) return false;
  const Fingerprint& fingerprint = known->second.fingerprint;
  return fingerprint.size <= max_small_file_bytes || fingerprint.whole_hash != 0 ||
         fingerprint.token == journal_.get_token();
}

void InputRecords::verify_logged_read(const std::string& path, const InputRecord& record) {
  if (record.is_present()) repeated_inputs_.verify_lookup(path, true, record.present_position);
  if (record.is_absent() && path != executable_path_)
    repeated_inputs_.verify_lookup(path, false, record.absent_position);
  // The records of an earlier invocation accept changes, but only those made before this one has read the file.
  if (has_comparable_record(path) && (!is_resume_ || !record.is_read())) return;
  const std::optional<Fingerprint> fingerprint = log_.get_history(path).fingerprint;
  if (!fingerprint || log_.is_excluded(get_target(path))) return;
  InputRecord logged{.fingerprint = *fingerprint, .is_declared = record.is_declared};
  if (record.is_absent() && !record.is_present() && !log_.has_mark(InputLog::Mark::appeared, path))
    refuse_input(path, logged, "it is missing");
  if (record.is_read()) verify_fingerprint(path, record, logged, false);
}

void InputRecords::verify_fingerprint(const std::string& path, const InputRecord& record, InputRecord& known,
                                      bool may_have_grown) {
  const bool is_same_file_system = known.fingerprint.token == record.fingerprint.token;
  const bool has_same_time = record.fingerprint.modification_time == known.fingerprint.modification_time;
  const bool has_same_samples = has_equal_content(record.fingerprint, known.fingerprint);
  if (has_same_samples && (!is_same_file_system || (has_same_time && known.fingerprint.size <= max_small_file_bytes)))
    return;
  FileState file = find_original_(get_target(path));
  // Its time was equal when this process read it, so only a change of its status calls for a comparison.
  if (has_same_samples && has_same_time &&
      (file.location != file.first_path || file.size != record.fingerprint.size ||
       file.modification_time != record.fingerprint.modification_time))
    return;
  file.first_path = path;  // For the message.
  verify_content(file, known, may_have_grown);
  if (!has_equal_content(record.fingerprint, known.fingerprint)) refuse_input(path, known, "its content differs");
}

void InputRecords::verify_content(const FileState& file, InputRecord& known, bool may_have_grown) {
  if (file.kind != FileKind::regular || file.location.empty()) refuse_input(file.first_path, known, "it is missing");
  const std::string difference =
      hashes_.find_difference(file, known.fingerprint, role_.has_rank_zero || !may_have_grown);
  if (!difference.empty()) refuse_input(file.first_path, known, difference);
  if (file.size != known.fingerprint.size && !may_have_grown) {
    throw ChangedInputError(
        fmt::format("the input file {} has grown from {} to {} bytes during the run; --resume accepts that",
                    shorten_path(file.first_path, working_directory_), known.fingerprint.size, file.size));
  }
  const std::uint64_t whole_hash = file.size == known.fingerprint.size ? known.fingerprint.whole_hash : 0;
  known.fingerprint = hashes_.compute_fingerprint(file);
  known.fingerprint.whole_hash = whole_hash;
}

void InputRecords::refuse_input(const std::string& path, const InputRecord& known, std::string_view cause) const {
  throw_changed_input(shorten_path(path.substr(0, path.find_last_not_of('/') + 1), working_directory_), cause,
                      known.is_declared);
}

void InputRecords::expect_records(std::string_view bytes, std::uint64_t position, bool is_resume, bool is_legacy_branch,
                                  const PathPredicate& is_updated_by_tasks) {
  const nlohmann::json document = decode_document(bytes);
  known_records_ = decode_records(document);
  writer_records_ = {};
  if (const auto records = document.find(writer_records_key); records != document.end()) {
    records->at(0).get_to(writer_records_.prefixes);
    for (const nlohmann::json& output : records->at(1))
      writer_records_.outputs[output.at(0)] = {output.at(1), output.at(2), output.at(3), output.at(4)};
    if (records->size() > 2) {
      records->at(2).get_to(writer_records_.listings);
      records->at(3).get_to(writer_records_.store_directories);
      // A changed program may save other members after the checkpoint.
      std::erase_if(writer_records_.store_directories,
                    [&](const auto& entry) { return entry.second.first > position; });
    }
  }
  if (const auto sizes = document.find(original_sizes_key); sizes != document.end())
    sizes->get_to(writer_records_.original_sizes);
  if (const auto versions = document.find(skipped_versions_key); versions != document.end())
    versions->get_to(writer_records_.skipped_versions);
  std::erase_if(writer_records_.skipped_versions, [&](std::uint64_t version) { return version > position; });
  has_used_outputs_ |= document.contains(output_use_key);
  start_time_ = document.value(start_time_key, journal_.is_created() ? journal_.read_start_time() : start_time_);
  is_resume_ = is_resume;
  resumes_ = decode_resumes(document);
  if (is_resume) resumes_.push_back({position, role_.start_epoch, role_.epoch, is_legacy_branch});
  const auto [settled_time, settled_position] = document.value(settled_point_key, SettledPoint{});
  log_.set_settled_point(settled_time, settled_position);
  previous_checkpoint_ = {settled_time, settled_position};
  repeated_inputs_.set_shared_journal(has_other_machines_ && document.contains(token_key) &&
                                      document.at(token_key) == journal_.get_token());
  parts_.expect_parts(document.value(parts_key, ""), position, is_resume);
  ++record_count_;
  for (auto& [path, known] : known_records_) {
    // Issuing runs ahead, so a checkpoint also has records from after its position.
    for (std::uint64_t* first : {&known.absent_position, &known.present_position, &known.read_position}) {
      if (*first >= position) *first = max_position;
    }
    known.is_from_checkpoint = known.is_read();
    if (is_resume && known.is_read() && !path.ends_with(link_key_suffix)) read_paths_.insert(path);
    const bool is_accepted = role_.is_changed_input_accepted || accepted_paths_.contains(get_target(path));
    if (is_resume && is_accepted && !known.is_declared && known.is_present()) known = {};
  }
  std::erase_if(known_records_,
                [](const auto& entry) { return !entry.second.is_absent() && !entry.second.is_present(); });
  former_directories_.clear();
  for (const nlohmann::json& directory : document.value(directories_key, nlohmann::json::array()))
    former_directories_.insert(directory.get<std::string>());
  former_directories_.erase(working_directory_);
  add_moved_records();
  for (const auto& [path, record] : own_records_) verify_record(path, record);
  if (role_.has_rank_zero && is_resume && !role_.is_changed_input_accepted) journal_.check_start_epoch();
  if (!role_.has_rank_zero || known_records_.empty()) return;
  journal_.read_new_entries({});
  // A fast-forward runs no task, so it does not read their inputs. One that no longer exists cannot affect the result.
  for (auto& [path, known] : known_records_) {
    if (!known.is_read() || journal_.get_versions().contains(path) || assumed_paths_.contains(path) ||
        path.ends_with(link_key_suffix))
      continue;
    // In a copy of a case, this may be the file of the original. It is compared if the program reads it again.
    if (std::ranges::any_of(
            list_moved_paths(shorten_path(path, working_directory_), former_directories_, working_directory_),
            [this](const std::string& moved_path) { return find_original_(moved_path).exists(); }))
      continue;
    if (is_resume && is_updated_by_tasks && is_updated_by_tasks(path)) continue;
    if (is_resume) {
      if (const FileState file = find_original_(path); file.exists()) verify_content(file, known, true);
    }
    hashes_.start_hashing(path, known.fingerprint);
  }
}

bool InputRecords::is_of_other_branch(std::uint64_t position, std::uint64_t epoch) const {
  return std::ranges::any_of(resumes_, [&](const Resume& resume) { return resume.abandons_task(position, epoch); });
}

bool InputRecords::precedes_upgrade(std::uint64_t position) const {
  return std::ranges::any_of(
      resumes_, [&](const Resume& resume) { return resume.origin_epoch == 0 && position < resume.start_position; });
}

bool InputRecords::has_all_inputs() const {
  return std::ranges::all_of(read_paths_, [this](const std::string& path) { return find_original_(path).exists(); });
}

void InputRecords::add_moved_records() {
  assumed_paths_.clear();
  if (former_directories_.empty()) return;
  for (const auto& [path, known] : Records(known_records_)) {
    if (!known.is_read()) continue;
    for (const std::string& moved_path :
         list_moved_paths(shorten_path(path, working_directory_), former_directories_, working_directory_)) {
      if ((!is_resume_ || !accepted_paths_.contains(moved_path)) &&
          known_records_.try_emplace(moved_path, known).second)
        assumed_paths_.insert(moved_path);
    }
  }
}

std::string InputRecords::take_new_records() {
  for (auto hash = pending_hashes_.begin(); hash != pending_hashes_.end(); hash = pending_hashes_.erase(hash)) {
    if (!is_ready(hash->second)) throw RetryRequest{};
    own_records_.at(hash->first).fingerprint.whole_hash = hash->second.get();
  }
  const std::string parts = parts_.take_new_parts();
  Records records;
  for (const std::string& path : std::exchange(unsent_paths_, {})) records[path] = own_records_.at(path);
  nlohmann::json document = encode_records(records);
  if (!parts.empty()) document[parts_key] = parts;
  if (has_other_machines_ && std::exchange(token_epoch_, role_.epoch) != role_.epoch)
    document[token_key] = journal_.get_token();
  return encode_document(document);
}

void InputRecords::merge_records(std::string_view bytes) {
  const nlohmann::json document = decode_document(bytes);
  if (document.contains(parts_key)) parts_.merge_parts(document.at(parts_key).get<std::string>());
  if (document.contains(token_key) && document.at(token_key) != journal_.get_token()) has_other_journal_ = true;
  for (const auto& [path, record] : decode_records(document)) {
    if (assumed_paths_.erase(path) != 0) known_records_.erase(path);  // That node has compared the two.
    InputRecord& known = known_records_[path];
    if (known.is_read() && record.is_read() && !has_equal_content(known.fingerprint, record.fingerprint) &&
        !is_shared_by_tasks(path, known, record))
      refuse_input(path, known, "its content differs");
    if (!known.is_read() && record.is_read()) hashes_.start_hashing(path, record.fingerprint);
    if (!known.is_read() && (record.is_read() || known.fingerprint.token != journal_.get_token()))
      known.fingerprint = record.fingerprint;
    if (known.fingerprint.whole_hash == 0) known.fingerprint.whole_hash = record.fingerprint.whole_hash;
    known.absent_position = std::min(known.absent_position, record.absent_position);
    known.present_position = std::min(known.present_position, record.present_position);
    known.read_position = std::min(known.read_position, record.read_position);
    known.has_appeared |= record.has_appeared;
    known.is_declared |= record.is_declared;
    if (known.is_read() && known.is_absent() && !known.has_appeared) {
      throw ChangedInputError(fmt::format("some nodes have read the input file {}, but others have not found it",
                                          shorten_path(path, working_directory_)));
    }
  }
  ++record_count_;
}

void InputRecords::record_output(std::uint64_t key, const FileAttributes& attributes) {
  const auto [entry, is_new] = writer_records_.outputs.try_emplace(key);
  if (std::exchange(entry->second, attributes) != attributes || is_new) ++record_count_;
}

void InputRecords::record_skipped_version(std::uint64_t version) {
  if (writer_records_.skipped_versions.insert(version).second) ++record_count_;
}

void InputRecords::record_output_use() {
  if (!std::exchange(has_used_outputs_, true)) ++record_count_;
}

void InputRecords::record_original_sizes(std::string sizes) {
  writer_records_.original_sizes = std::move(sizes);
  ++record_count_;
}

void InputRecords::record_listing(std::uint64_t key, std::uint64_t version, WriterRecords::Listing listing) {
  auto& listings = writer_records_.listings;
  const std::size_t index = std::ranges::find(listings, listing) - listings.begin();
  if (!writer_records_.store_directories.try_emplace(key, version, index).second) return;
  if (index == listings.size()) listings.push_back(std::move(listing));
  ++record_count_;
}

const WriterRecords::Listing* InputRecords::find_listing(std::uint64_t key) const {
  const auto entry = writer_records_.store_directories.find(key);
  return entry == writer_records_.store_directories.end() ? nullptr
                                                          : &writer_records_.listings.at(entry->second.second);
}

std::string InputRecords::encode_known_records(const WriterRecords::Prefixes& prefixes, std::uint64_t position) {
  nlohmann::json document = encode_records(known_records_);
  for (const std::string& path : assumed_paths_) document.erase(path);
  document[start_time_key] = start_time_;
  if (has_other_machines_) {
    // No node passes a checkpoint before the previous one has ended. The clocks of the machines may differ a little.
    document[settled_point_key] = std::exchange(previous_checkpoint_, {get_file_time() - coarse_time_error, position});
    if (!has_other_journal_) document[token_key] = journal_.get_token();
    ++record_count_;
  }
  if (std::string parts = parts_.encode_latest_parts(); !parts.empty()) document[parts_key] = std::move(parts);
  if (has_used_outputs_) document[output_use_key] = true;
  for (const Resume& resume : resumes_)
    document[resumes_key].push_back(
        {resume.start_position, resume.origin_epoch, resume.first_epoch, resume.is_legacy_branch});
  nlohmann::json& directories = document[directories_key] = nlohmann::json::array({working_directory_});
  for (const std::string& directory : former_directories_) {
    if (directories.size() <= max_former_directory_count) directories.push_back(directory);
  }
  nlohmann::json outputs = nlohmann::json::array();
  for (const auto& [key, file] : writer_records_.outputs)
    outputs.push_back({key, file.kind, file.mode, file.size, file.modification_time});
  if (!prefixes.empty() || !outputs.empty() || !writer_records_.listings.empty())
    document[writer_records_key] = nlohmann::json::array({prefixes, std::move(outputs)});
  if (!writer_records_.listings.empty()) {
    document[writer_records_key].push_back(writer_records_.listings);
    document[writer_records_key].push_back(writer_records_.store_directories);
  }
  if (!writer_records_.skipped_versions.empty()) document[skipped_versions_key] = writer_records_.skipped_versions;
  if (!writer_records_.original_sizes.empty()) document[original_sizes_key] = writer_records_.original_sizes;
  return encode_document(document);
}

nlohmann::json InputRecords::encode_records(const Records& records) const {
  nlohmann::json document;
  for (const auto& [path, record] : records) {
    nlohmann::json& fields = document[shorten_path(path, working_directory_)] = get_fields(record);
    if (record.fingerprint.whole_hash != 0) fields.push_back(record.fingerprint.whole_hash);
  }
  return document;
}

InputRecords::Records InputRecords::decode_records(const nlohmann::json& document) const {
  Records records;
  for (const auto& entry : document.items()) {
    if (entry.key() == writer_records_key || entry.key() == original_sizes_key || entry.key() == directories_key ||
        entry.key() == skipped_versions_key || entry.key() == output_use_key || entry.key() == resumes_key ||
        entry.key() == start_time_key || entry.key() == parts_key || entry.key() == settled_point_key ||
        entry.key() == token_key)
      continue;
    InputRecord& record = records[expand_path(entry.key(), working_directory_)];
    std::size_t index = 0;
    std::apply([&](auto&... fields) { (entry.value().at(index++).get_to(fields), ...); }, get_fields(record));
    if (index < entry.value().size()) entry.value().at(index).get_to(record.fingerprint.whole_hash);
  }
  return records;
}

}  // namespace reprise::files
