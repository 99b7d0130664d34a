#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "history/record_stamp.hpp"
#include "platform/clock.hpp"

namespace reprise {

/// The values of `--output-location`.
enum class OutputLocation : std::uint8_t { automatic, shared, coordinator, local };
inline constexpr std::array output_location_names{"auto", "shared", "coordinator", "local"};

/// The files that one point of an index launch adds to an output directory, which is published as a whole.
struct DirectoryPart {
  struct File {
    std::string name;  ///< Relative to the directory, with at most one level of subdirectories.
    std::string_view bytes;
    std::size_t padding_bytes = 0;  ///< Zeros that follow `bytes`.
  };

  std::uint64_t point_count = 1;  ///< Of the launch.
  std::vector<File> files;
  std::shared_ptr<const void> owner{};  ///< Of the bytes that are not in a field.
  /// Set if the launch appends a record to a history instead of replacing the directory. The hash is that of `files`.
  std::optional<history::RecordStamp> history_stamp{};
};

/// Publishes the files that tasks declare. Failures are thrown as reprise::Error.
class OutputService {
 public:
  virtual ~OutputService() = default;

  // Thread-safe.

  /// Returns the path, in an existing directory, at which the task at `position` creates its file.
  virtual std::string create_staging_path(std::uint64_t position, const std::string& final_path) = 0;
  /// The task has returned, and `staging_path` exists or the task is in error.
  virtual void stage_output(std::uint64_t position, const std::string& staging_path, const std::string& final_path) = 0;
  /// The task at `position` has thrown. Blocks if the cause may be that a newer epoch has removed its directory.
  virtual void handle_task_failure(std::uint64_t /*position*/) {}
  /// `position` is that of the launch's first point.
  virtual void stage_directory_part(std::uint64_t position, const std::string& final_path,
                                    const DirectoryPart& part) = 0;

  // Every node makes these calls, from its issuing thread.

  /// The launch at `position` appends a record to a history. The call follows it, and precedes the next such launch.
  virtual void expect_history_record(std::uint64_t /*position*/) {}
  /// Called with ascending values, once all tasks before `position` have finished everywhere and the digests agree.
  /// Their files may now be published. Of two files with one path, the later position wins.
  virtual void confirm_outputs(std::uint64_t position) = 0;
  /// Issuing blocks while this many launches with outputs are not confirmed, since their staged files occupy a disk.
  virtual std::size_t get_max_confirmation_count() { return SIZE_MAX; }
  /// Makes is_flushed() false until the confirmed files of all nodes are published. The transport is then woken.
  virtual void start_flush() {}
  virtual bool is_flushed() { return true; }
  /// The tasks of this node that have staged a file, and are confirmed or before `position`.
  virtual std::uint64_t count_staged_tasks(std::uint64_t /*position*/) { return 0; }
  /// Any node may poll this alone. On node 0, it returns whether the files of the checkpoint and of `task_count` later
  /// tasks are at their final paths, and may block for their delivery.
  virtual bool is_published(std::uint64_t /*task_count*/) { return true; }
  /// What this node has spent on fetching files from others since the last call, in background threads.
  virtual Duration take_delivery_cpu_time() { return {}; }
  /// Precedes finish_outputs() if an exception has ended the program.
  virtual void report_program_failure() {}
  /// Called after the last confirm_outputs(). Blocks until all files are published.
  virtual void finish_outputs() = 0;
};

}  // namespace reprise
