#pragma once

#include <functional>
#include <map>
#include <set>

#include "files/server/content_hashes.hpp"
#include "files/server/input_parts.hpp"
#include "files/server/repeated_inputs.hpp"

namespace reprise::files {

enum class InputUse { read, execution, declaration };

/// What the run has seen of a file that it has not produced. Each position is the first of its kind, or max_position.
struct InputRecord {
  std::uint64_t absent_position = max_position;
  std::uint64_t present_position = max_position;
  std::uint64_t read_position = max_position;
  Fingerprint fingerprint{};  ///< Only its token is set unless the file was read.
  bool has_appeared = false;  ///< One process has seen it absent, and later present.
  bool is_declared = false;
  bool is_only_executed = false;    ///< Every use of its content is an InputUse::execution. Not encoded.
  bool is_read_by_program = false;  ///< In this process. Not encoded.
  bool is_from_checkpoint = false;  ///< Not encoded.

  [[nodiscard]] bool is_absent() const { return absent_position != max_position; }
  [[nodiscard]] bool is_present() const { return present_position != max_position; }
  [[nodiscard]] bool is_read() const { return read_position != max_position; }
};

/// What rank 0 has seen of the files that other machines may lack.
struct WriterRecords {
  /// The content of an original that the program has opened for writing without truncating it.
  struct Prefix {
    std::uint64_t size = 0;
    std::uint64_t hash = 0;   ///< Of its last bytes.
    bool is_retained = true;  ///< The program's file still starts with it.
    // The whole original, for a machine that lacks it. `content` is empty if it is not recorded.
    std::string content{};
    std::uint32_t mode = 0;
    std::int64_t modification_time = 0;
  };
  using Prefixes = std::map<std::string, Prefix>;  ///< By shortened path.
  using Listing = std::map<std::string, FileKind>;

  Prefixes prefixes;
  std::map<std::uint64_t, FileAttributes> outputs;  ///< Those that the program has looked up, by content key.
  /// The distinct listings of the store directories that the program has used. Successive stores have equal ones.
  std::vector<Listing> listings;
  /// The store's version and the index in `listings`, by the content key of the directory.
  std::map<std::uint64_t, std::pair<std::uint64_t, std::size_t>> store_directories;
  /// The outputs that the program has renamed or linked although their tasks were skipped. See OutputHistory.
  std::set<std::uint64_t> skipped_versions;
  std::string original_sizes;  ///< See OriginalSizes.
};

/// A start of the run from the checkpoint of an earlier invocation.
struct Resume {
  std::uint64_t start_position = 0;
  std::uint64_t origin_epoch = 0;  ///< Of that checkpoint.
  std::uint64_t first_epoch = 0;
  bool is_legacy_branch = false;  ///< Version 0.4.0 has saved that checkpoint, and may have run beyond it.

  /// Whether the task that `epoch` has run at `position` is outside the history that this resume continues.
  [[nodiscard]] bool abandons_task(std::uint64_t position, std::uint64_t epoch) const {
    return epoch < first_epoch && (epoch > origin_epoch || position >= start_position);
  }
};

/// The resumes in the history of the checkpoint with the encoded records `bytes`, in their order.
std::vector<Resume> list_resumes(std::string_view bytes);
/// The time in nanoseconds at which the history of that checkpoint began, or 0.
std::int64_t decode_start_time(std::string_view bytes);
/// Whether the encoded records of a checkpoint follow a call of record_output_use().
bool has_used_outputs(std::string_view bytes);

/// Records the inputs of one process, and compares them with those of the checkpoint, of earlier epochs and of the
/// other nodes. A difference throws ChangedInputError. docs/checkpoint-format.md describes the encoding.
class InputRecords {
 public:
  /// Returns the original at a path, even if the run has replaced it since.
  using OriginalLookup = std::function<FileState(const std::string& path)>;
  using PathPredicate = std::function<bool(const std::string& path)>;

  /// With `has_other_machines`, a large file on a local disk is hashed as a whole.
  InputRecords(VersionJournal& journal, const ViewRole& role, std::string working_directory,
               std::atomic<std::uint64_t>& record_count, OriginalLookup find_original, bool has_other_machines = false,
               InputLog::Options log_options = {});

  void record_lookup(const FileState& file, const Caller& caller);
  void record_read(const FileState& file, const Caller& caller, InputUse use);
  /// Follows record_read(). Repeats that record for FileState::linked_path, which the user may point at another file.
  void record_link(const FileState& file, std::uint64_t position);
  /// A later expect_records() of a resume drops the record of `path`, unless that is a declared input.
  void accept_change(const std::string& path) { accepted_paths_.insert(path); }
  /// Starting the runtime's executable does not make it an input, because ProgramIdentity compares and pins it.
  /// Reading it does, since a read gets the original.
  void exclude_executable(const std::string& path);
  // See InputParts.
  void record_part(InputPart part, const std::string& file_path);
  void record_copy(InputPart part, const FileState& file, const std::vector<std::string>& members);
  [[nodiscard]] bool has_own_record(const std::string& path) const { return own_records_.contains(path); }
  /// Whether code outside tasks in this process has looked for `path`, and has not found it since.
  [[nodiscard]] bool is_missed(const std::string& path) const {
    const auto record = own_records_.find(path);
    return record != own_records_.end() && record->second.is_absent() && !record->second.is_present();
  }
  /// Needs a call of record_read() for `path`.
  [[nodiscard]] const Fingerprint& get_fingerprint(const std::string& path) const {
    return own_records_.at(path).fingerprint;
  }
  InputParts& get_parts() { return parts_; }
  InputLog& get_log() { return log_; }
  RepeatedInputs& get_repeated_inputs() { return repeated_inputs_; }
  /// Call at the end of a fast-forward.
  void start_execution();
  /// Forgets a look-up that no checkpoint has yet, because the journal keeps its answer.
  void forget_lookup(const std::string& path);
  /// Whether the run that saved the checkpoint had found no file at `path` up to `position`.
  [[nodiscard]] bool was_absent(const std::string& path, std::uint64_t position) const;
  /// Whether that was on a machine with another journal.
  [[nodiscard]] bool was_absent_elsewhere(const std::string& path) const;

  /// Sets the records of the checkpoint at `position`. With `is_resume`, an earlier invocation has saved it.
  /// A file that `is_updated_by_tasks` is compared only if code reads it as an input again.
  void expect_records(std::string_view bytes, std::uint64_t position, bool is_resume, bool is_legacy_branch = false,
                      const PathPredicate& is_updated_by_tasks = {});
  /// Whether every file that an earlier invocation has read still exists.
  [[nodiscard]] bool has_all_inputs() const;
  /// Returns an empty text if this process has seen nothing new since the last call. Throws RetryRequest while a
  /// file is being hashed.
  std::string take_new_records();
  /// Adds the result of another node's take_new_records().
  void merge_records(std::string_view bytes);
  /// For the checkpoint at `position`.
  std::string encode_known_records(const WriterRecords::Prefixes& prefixes, std::uint64_t position);
  /// Those of the checkpoint, and the outputs that this process has recorded.
  [[nodiscard]] const WriterRecords& get_writer_records() const { return writer_records_; }
  void record_output(std::uint64_t key, const FileAttributes& attributes);
  void record_skipped_version(std::uint64_t version);
  /// Rank 0 fetches an output of `--output-location local`.
  void record_output_use();
  void record_original_sizes(std::string sizes);
  /// Has no effect if `key` has a listing.
  void record_listing(std::uint64_t key, std::uint64_t version, WriterRecords::Listing listing);
  [[nodiscard]] const WriterRecords::Listing* find_listing(std::uint64_t key) const;
  ContentHashes& get_hashes() { return hashes_; }
  /// Whether an earlier invocation has saved the expected records.
  [[nodiscard]] bool is_resume() const { return is_resume_; }
  /// Of the first invocation in this history, in the nanoseconds of file times.
  [[nodiscard]] std::int64_t get_start_time() const { return start_time_; }
  [[nodiscard]] bool has_resumes() const { return !resumes_.empty(); }
  /// Whether the task that `epoch` has run at `position` is outside this history, since a resume has started before it.
  [[nodiscard]] bool is_of_other_branch(std::uint64_t position, std::uint64_t epoch) const;
  /// Whether version 0.4.0 or an earlier one has run the task at `position` of this history.
  [[nodiscard]] bool precedes_upgrade(std::uint64_t position) const;
  [[nodiscard]] bool is_legacy_branch() const { return !resumes_.empty() && resumes_.front().is_legacy_branch; }

 private:
  using Records = std::map<std::string, InputRecord>;
  using SettledPoint = std::pair<std::int64_t, std::uint64_t>;  ///< See InputLog::set_settled_point().

  void add_own_record(const std::string& path, InputRecord record);
  /// Repeats the known records of files outside the working directory for the paths to which they may have moved.
  void add_moved_records();
  /// The file that the record `path` stands for in this process.
  [[nodiscard]] const std::string& get_target(const std::string& path) const;
  void verify_record(const std::string& path, const InputRecord& record);
  void log_read(const std::string& path, const InputRecord& record);
  void require_logged_inputs();
  /// Whether a comparison with the checkpoint's record of `path` covers the whole content.
  [[nodiscard]] bool has_comparable_record(const std::string& path) const;
  /// Whether the two records of `path` may differ because tasks of this epoch update the file on several nodes.
  bool is_shared_by_tasks(const std::string& path, const InputRecord& known, const InputRecord& record);
  void verify_logged_read(const std::string& path, const InputRecord& record);
  void verify_fingerprint(const std::string& path, const InputRecord& record, InputRecord& known, bool may_have_grown);
  /// Replaces the fingerprint of `known` if the file is an equal copy, or has grown before a resume.
  void verify_content(const FileState& file, InputRecord& known, bool may_have_grown);
  [[noreturn]] void refuse_input(const std::string& path, const InputRecord& known, std::string_view cause) const;
  [[nodiscard]] nlohmann::json encode_records(const Records& records) const;
  [[nodiscard]] Records decode_records(const nlohmann::json& document) const;

  VersionJournal& journal_;
  const ViewRole& role_;
  const std::string working_directory_;
  std::atomic<std::uint64_t>& record_count_;
  const OriginalLookup find_original_;
  const bool has_other_machines_;
  InputLog log_;
  RepeatedInputs repeated_inputs_{log_, journal_, role_, working_directory_, has_other_machines_};
  ContentHashes hashes_{journal_};
  InputParts parts_;
  std::map<std::string, HashQueue::Hash> pending_hashes_;  ///< Of `own_records_`.
  Records own_records_;
  Records known_records_;  ///< From the checkpoint, and on rank 0 also from all nodes.
  WriterRecords writer_records_;
  std::map<std::string, std::string> link_targets_;  ///< By the key of a record of record_link().
  std::set<std::string> unsent_paths_;
  std::set<std::string> accepted_paths_;
  std::set<std::string> read_paths_;  ///< By an earlier invocation, even if their changes are accepted.
  std::set<std::string> former_directories_;
  std::set<std::string> assumed_paths_;  ///< From add_moved_records(), until some node uses them.
  std::vector<Resume> resumes_;          ///< Those of this history, in their order.
  std::string executable_path_;
  SettledPoint previous_checkpoint_{};
  std::int64_t start_time_ = log_.get_options().start_time;
  std::uint64_t token_epoch_ = 0;   ///< In which take_new_records() has last sent the journal's token.
  bool has_other_journal_ = false;  ///< Some node has sent another one.
  bool has_used_outputs_ = false;
  bool is_resume_ = false;
};

}  // namespace reprise::files
