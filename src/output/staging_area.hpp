#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "output/output_context.hpp"

namespace reprise::output {

/// A file that a task has written, or the files that the tasks of one node have added to a directory.
struct StagedOutput {
  enum class Location {
    node_directory,  ///< From there it is copied.
    shared_target,   ///< Beside the final path, where node 0 can rename it.
    local_target     ///< Beside the final path, where this node renames it.
  };

  std::uint64_t position = 0;
  std::string final_path;
  std::uint64_t point_count = 0;  ///< As in OutputRecord.
  Location location = Location::node_directory;
  Path staging_path{};
  Path target{};  ///< The resolved `final_path`, unless `location` is node_directory.
  std::uint64_t size = 0;
  std::uint32_t mode = 0;
  std::uint64_t written_point_count = 0;
  std::vector<std::string> member_names{};
  bool is_mode_explicit = false;                        ///< As in OutputRecord.
  std::optional<history::RecordStamp> history_stamp{};  ///< As in DirectoryPart.

  /// A history is one store, so it goes to the coordinator unless the nodes share it.
  [[nodiscard]] bool is_kept_local(OutputLocation run_location) const {
    return run_location == OutputLocation::local && !history_stamp;
  }
};

/// The files that a node's tasks are writing or have written, and that are not confirmed yet. Thread-safe.
class StagingArea {
 public:
  /// Removes the files of earlier epochs from the node's directory.
  explicit StagingArea(OutputContext& context);
  StagingArea(const StagingArea&) = delete;
  StagingArea& operator=(const StagingArea&) = delete;
  ~StagingArea();

  // These implement the calls of OutputService.
  std::string create_staging_path(std::uint64_t position, const std::string& final_path);
  void stage_output(std::uint64_t position);
  void handle_task_failure(std::uint64_t position);
  void stage_directory_part(std::uint64_t position, const std::string& final_path, const DirectoryPart& part);
  std::uint64_t count_staged_tasks(std::uint64_t position);

  /// Returns the outputs before `position`, in ascending order.
  std::vector<StagedOutput> take_outputs(std::uint64_t position);

 private:
  /// A failed write would end the run, so this avoids a disk that is nearly full, and blocks while all are full.
  void select_location(StagedOutput& output, std::uint64_t required_bytes, std::uint64_t preferred_bytes);
  /// The size that the file probably needs, and that of the largest file so far.
  std::pair<std::uint64_t, std::uint64_t> estimate_size(const std::string& final_path);
  bool try_stage_in_node_directory(StagedOutput& output, std::uint64_t expected_bytes);
  bool try_stage_beside_target(StagedOutput& output, std::uint64_t min_free_bytes);
  /// Moves the written `output` out of the node's directory. Blocks until its final path's disk has space.
  void move_beside_target(StagedOutput& output);
  void wait_for_space(const StagedOutput& output, const Path& directory);
  /// Returns an empty path if no directory has enough space.
  Path select_node_directory(std::uint64_t expected_bytes);
  /// Creates `directory` if necessary.
  std::uint64_t measure_free_bytes(const Path& directory);
  void block_if_fenced(const StagedOutput& output);
  StagedOutput& get_file(std::uint64_t position);

  OutputContext& context_;
  Path fallback_directory_;
  std::unique_ptr<Monitor> monitor_;
  std::uint64_t largest_file_bytes_ = 0;
  std::map<std::string, std::uint64_t> sizes_by_pattern_;
  std::map<std::pair<std::uint64_t, Path>, StagedOutput> outputs_;  ///< By position and staging path.
  std::uint64_t taken_task_count_ = 0;
};

}  // namespace reprise::output
