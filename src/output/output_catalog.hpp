#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "checkpoint/pack_writer.hpp"
#include "files/output_change.hpp"
#include "output/output_record.hpp"

namespace reprise::output {

/// Returns the records of the checkpoint with `manifest`. `read_blob` returns the content of one of its blobs.
std::vector<std::vector<storage::OutputRecord>> read_catalog(
    const storage::Manifest& manifest, const std::function<std::string(const storage::Blob&)>& read_blob);

/// Node 0's list of the versions of output files. It orders the versions of each path, and stores in every checkpoint
/// those that have a path. The stored list consists of segments, of which only the changed ones are rewritten.
/// It also follows the removals, renames and links of code outside tasks: a version keeps its copies while it has a
/// path. A version on a shared file system is *encoded* in memory while nothing uses it, which takes a tenth of the
/// space. Thread-safe, but only one thread may call the functions for checkpoints.
class OutputCatalog {
 public:
  /// Only the catalog may use the members that are not constant.
  struct Version {
    const Path target;
    const std::uint64_t position;
    storage::OutputRecord record;
    bool has_copies = true;
    bool is_changed = false;  ///< Since its segment was written.

    // `record` has no replaced members, links or program modes, but get_record() adds these.
    std::set<std::string> replaced_members{};
    std::map<Path, storage::OutputLink> links{};
    std::map<std::string, std::uint32_t> program_modes{};  ///< By member name.
    std::uint64_t change_position = 0;                     ///< Where it last gained or lost a path.
    bool was_linked = false;
    bool is_placed = false;  ///< The real path has had it, or the checkpoints that need it have got it.
    bool is_listed = false;  ///< By list_released_versions().

    [[nodiscard]] storage::OutputRecord get_record() const;
    [[nodiscard]] bool has_path() const { return record.end_position == 0 || !links.empty(); }
    [[nodiscard]] bool is_in_checkpoints() const { return has_copies || record.is_released; }
  };
  using VersionPointer = std::shared_ptr<Version>;

  /// The paths at which node 0's machine has the content of a version.
  struct Sources {
    bool has_own_path = false;
    std::set<std::string> replaced_members;
    std::map<std::string, Path> link_paths;  ///< By member name, which is empty for a file.
    bool operator==(const Sources&) const = default;
  };

  /// `options` must outlive this object.
  OutputCatalog(Platform& platform, const StorageClientOptions& options);

  /// The program's changes in a resumed `record` are dropped, since the fast-forward has made them again. Without
  /// `has_copies`, the checkpoints keep the attributes of a `record` with `is_released`.
  VersionPointer add_version(const Path& target, storage::OutputRecord record, bool has_copies);
  /// Returns the records of the versions that `changes` need restored, each with links to those locations.
  std::vector<storage::OutputRecord> apply_changes(std::span<const files::OutputChange> changes);
  /// Returns null if `target` has no version.
  VersionPointer find_last_version(const Path& target);
  /// Whether the version of `target` at `position` has copies.
  bool has_copies(const Path& target, std::uint64_t position);
  /// The last version of each path at or below `path`.
  std::vector<VersionPointer> list_last_versions(const Path& path);
  /// Returns nothing if the version has no copies, or has lost its path.
  std::optional<storage::OutputRecord> get_current_record(const Version& version);
  /// Also true if the program has removed or replaced `version`.
  bool has_later_version(const Version& version);
  /// Returns the record of `version` if a later one has replaced it before its delivery, but a checkpoint needs it.
  std::optional<storage::OutputRecord> get_overtaken_record(const Version& version);
  /// The position of the next version of the path, unless there is none or a checkpoint cannot lie between the two.
  std::optional<std::uint64_t> find_end_position(const Version& version);
  /// Returns the version that precedes `version` unless that is placed, or null.
  VersionPointer find_unplaced_predecessor(const Version& version);
  void mark_placed(Version& version);
  /// Returns false if a later version of the path is published. Otherwise notes `version` as published.
  bool begin_publication(const Version& version);
  bool is_published(const Version& version);
  void set_delivery(Version& version, const storage::DeliveryMark& mark, std::uint64_t file_system_id);
  std::uint64_t get_file_system_id(const Version& version);
  /// The next checkpoint no longer references `version` or its copies.
  void release_copies(Version& version);
  /// The next checkpoint has only the attributes of `version`, which is published on a shared file system.
  void mark_shared(Version& version);
  /// Returns the versions before `position` that have a path but no copies, with their OutputRecord::path. Without
  /// `is_all`, those of earlier calls are left out.
  std::vector<std::pair<VersionPointer, std::string>> list_released_versions(std::uint64_t position, bool is_all);
  /// list_released_versions() omits the encoded versions. Returns the target and the OutputRecord::path of one in each
  /// directory. Without `is_all`, the directories whose versions have been listed are left out.
  std::vector<std::pair<Path, std::string>> sample_encoded_versions(bool is_all);
  /// Lasts until the end of the next write_segments().
  void decode_all_versions();
  storage::OutputRecord get_record(const Version& version);
  Sources find_sources(const Version& version);
  /// Gives the released `version` the content of `record`. Returns false if the catalog has forgotten it meanwhile.
  bool set_copies(Version& version, const storage::OutputRecord& record);
  /// Releases the copies of `version` if its path has a later one, and otherwise those of its predecessor, unless a
  /// checkpoint needs them. Does the same for the earlier versions that have lost all paths. Returns their packs.
  std::vector<storage::Pack> release_superseded_copies(const Version& version);
  /// Returns up to `count` delivered versions that have copies, and others at the next call.
  std::vector<VersionPointer> sample_delivered_versions(std::size_t count);

  // Checkpoints

  /// For any thread. Must precede the issue of the task at `position`.
  void begin_checkpoint(std::uint64_t position);
  /// All versions before this position have been added, and written to a checkpoint.
  std::uint64_t get_written_position();
  /// `versions` are the content of `segment` in the checkpoint that the epoch resumes from.
  void add_segment(const storage::OutputSegment& segment, std::vector<VersionPointer> versions);
  /// `packs` have the required copies. Unless `are_others_intact`, the next checkpoint repairs the other resumed packs.
  void update_packs(std::span<const storage::Pack> packs, bool are_others_intact);
  /// The next checkpoint verifies the copies of all versions.
  void invalidate_copies();
  std::vector<storage::OutputSegment> write_segments(std::uint64_t position, storage::ReplicatedStore& store,
                                                     storage::PackReplicator& replicator, storage::PackWriter& writer);

 private:
  struct PathHistory {
    std::map<std::uint64_t, VersionPointer> versions;  ///< By position.
    std::optional<std::uint64_t> published_position;
  };
  struct Segment {
    storage::OutputSegment stored;
    std::vector<VersionPointer> versions;  ///< Without the encoded ones.
    std::uint64_t id = 0;                  ///< Set while it has encoded versions.
    std::string encoded_versions{};
    std::size_t encoded_count = 0;
  };
  /// One encoded version of a directory.
  struct DirectorySample {
    std::string name;
    std::string path;
    bool are_all_listed = true;
  };

  struct Link {
    VersionPointer version;
    std::uint64_t position = 0;
  };

  VersionPointer insert_version(const Path& target, storage::OutputRecord record, bool has_copies);
  /// Returns the last version before `position` that is or contains `path`, or null, and the name of that member.
  std::pair<VersionPointer, std::string> find_source(const Path& path, std::uint64_t position);
  /// Removes the link at `path` unless it is later than `position`.
  void remove_link(const Path& path, std::uint64_t position);
  /// The program removes or replaces what `path` holds at `position`.
  void remove_path(const Path& path, std::uint64_t position);
  void record_change(const VersionPointer& version, std::uint64_t position);
  /// Whether a checkpoint that has begun needs `version`, which has a path until `end_position`.
  [[nodiscard]] bool is_needed(const Version& version, std::uint64_t end_position) const;
  /// A store replaces its whole directory, with the earlier outputs inside it.
  void end_nested_versions(const Version& store);
  /// Returns the versions before `position` that no segment has yet, and forgets those that they supersede.
  std::vector<VersionPointer> take_new_versions(std::uint64_t position);
  storage::PackTable select_packs_to_verify(std::size_t required_copy_count);
  void replace_packs(const storage::PackTable& packs);
  /// Returns the versions of the segments that must be rewritten, and removes those segments.
  std::vector<VersionPointer> take_changed_segments();
  void forget_version(const Version& version);
  [[nodiscard]] bool is_encodable(const VersionPointer& version) const;
  void encode_versions(Segment& segment);
  void decode_versions(Segment& segment);
  /// Must precede each search for `target` in `histories_`.
  void decode_version(const Path& target);
  /// The same for the paths below `directory`.
  void decode_directory(const Path& directory);

  Clock& clock_;
  const StorageClientOptions& options_;

  // Guarded by monitor_.
  std::unique_ptr<Monitor> monitor_;
  std::uint64_t written_position_;
  std::uint64_t checkpoint_position_ = written_position_;  ///< Of the last checkpoint to begin.
  std::map<Path, PathHistory> histories_;
  std::vector<VersionPointer> new_versions_;
  std::map<Path, Link> links_;
  std::set<VersionPointer> unnamed_versions_;  ///< They have lost all paths, but not yet their copies.
  std::vector<Segment> segments_;
  std::unordered_multimap<std::size_t, std::uint64_t> encoded_targets_;  ///< Segment::id by the hash of a target.
  std::map<std::string, DirectorySample> encoded_directories_;           ///< May have some without encoded versions.
  std::uint64_t last_segment_id_ = 0;
  std::set<storage::PackId> unverified_packs_;  ///< Resumed packs whose holders may be outdated.
  std::size_t scrub_cursor_ = 0;
  Duration scrub_time_;
  Path sample_cursor_;
};

}  // namespace reprise::output
