#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

namespace reprise::files {

/// What rank 0 has seen of the files that other machines may lack, before a checkpoint records it. The agents pass
/// these notes down their tree, and keep them in memory across epochs. Thread-safe.
class WriterNotes {
 public:
  /// `wake_agent` is called when take_unsent_notes() has a result.
  explicit WriterNotes(std::function<void()> wake_agent) : wake_agent_(std::move(wake_agent)) {}

  /// For the writer of `epoch`. A repeat has no effect.
  void publish_note(const std::string& name, std::uint64_t epoch, nlohmann::json value);
  /// The latest value of `name`, unless it precedes `min_epoch`.
  std::optional<nlohmann::json> find_note(const std::string& name, std::uint64_t min_epoch = 0);
  /// Encodes the notes that were published since the last call. Returns an empty string if there are none.
  std::string take_unsent_notes();
  /// Adds a result of the coordinator's take_unsent_notes().
  void merge_notes(std::string_view bytes);

 private:
  using Notes = std::map<std::string, std::pair<std::uint64_t, nlohmann::json>>;  ///< Each with its epoch.

  const std::function<void()> wake_agent_;
  std::mutex mutex_;
  Notes notes_;
  Notes unsent_notes_;
};

}  // namespace reprise::files
