#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

namespace reprise::files {

/// Starts the names of the notes that the writer publishes again at each use, and that may therefore be dropped.
inline constexpr std::string_view output_note_prefix = "output-";

/// What rank 0 has seen of the files that other machines may lack, before a checkpoint records it. The agents pass
/// these notes down their tree, and keep them in memory across epochs. Thread-safe.
class WriterNotes {
 public:
  /// No process needs a note once a checkpoint after `position` is acknowledged and `time` has passed.
  struct Expiry {
    std::uint64_t position;
    std::chrono::steady_clock::time_point time;
  };

  /// `wake_agent` is called when send_notes() has notes to send.
  explicit WriterNotes(std::function<void()> wake_agent) : wake_agent_(std::move(wake_agent)) {}

  /// For the writer of `epoch`. A repeat only extends the expiry.
  void publish_note(const std::string& name, std::uint64_t epoch, nlohmann::json value, Expiry expiry = {});
  /// Extends the expiry of `name`. Returns false if the writer of `epoch` must publish the note instead.
  bool renew_note(const std::string& name, std::uint64_t epoch, Expiry expiry);
  /// For the writer of `epoch`. Drops the expired output notes, also in the agents that merge its unsent notes.
  void drop_expired_notes(std::uint64_t epoch, std::uint64_t acknowledged_position);
  /// The latest value of `name`, unless it precedes `min_epoch`.
  std::optional<nlohmann::json> find_note(const std::string& name, std::uint64_t min_epoch = 0);
  /// Calls `send` with as many unsent notes as fit in a message, if there are any. `send` must not use this object.
  void send_notes(const std::function<void(std::string)>& send);
  /// Whether `name` has been published, and no call of send_notes() has sent it yet.
  bool is_unsent(const std::string& name);
  /// Adds a message from the coordinator's send_notes().
  void merge_notes(std::string_view bytes);

 private:
  using Notes = std::map<std::string, std::pair<std::uint64_t, nlohmann::json>>;  ///< Each with its epoch.

  void extend_expiry(const std::string& name, Expiry expiry);

  const std::function<void()> wake_agent_;
  std::mutex mutex_;
  Notes notes_;
  Notes unsent_notes_;                      ///< A null value drops the note.
  std::map<std::string, Expiry> expiries_;  ///< Of the notes that this agent has published.
};

}  // namespace reprise::files
