// The runtime reads forcing under an UntrackedReads scope, and records the values that it uses as parts. So a file may
// grow, or change where it is unused, and neither a checkpoint nor an agent holds a record for each file.
#pragma once

#include <cstdint>
#include <string>
#include <tuple>
#include <utility>

namespace reprise::files {

/// A part of an original file or store that a task has used.
struct InputPart {
  std::string path;
  std::string name;  ///< Only the reader interprets it.
  std::uint64_t hash = 0;
  std::uint64_t stamp = 0;  ///< While the reader finds this value, it need not read the part to compare it.
  // Of the first task that has used it. The server sets these.
  std::uint64_t position = 0;
  std::uint64_t epoch = 0;

  static auto get_fields(auto& self) {
    return std::tie(self.path, self.name, self.hash, self.stamp, self.position, self.epoch);
  }
};

/// The files that a shell pattern matches, at one position of the program.
struct PatternState {
  std::string directory;      ///< At which the pattern starts. Empty if that is absolute.
  std::uint64_t version = 0;  ///< It grows when the run changes one of the files, and is 0 if all are originals.
  /// The same, but also for the declared outputs that a wildcard matches, which `version` ignores. 0 if there is none.
  std::uint64_t output_version = 0;
  bool is_watched = false;  ///< False without a server and for a direct path, where `version` stays 0.

  bool operator==(const PatternState&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.directory, self.version, self.output_version, self.is_watched);
  }
};

/// While one exists, the files that this thread looks up, lists and reads do not become inputs of the run.
class UntrackedReads {
 public:
  /// With `should_omit_outputs`, listings lack the declared outputs.
  explicit UntrackedReads(bool should_omit_outputs = false)
      : previous_(std::exchange(current, this)), should_omit_outputs_(should_omit_outputs) {}
  UntrackedReads(const UntrackedReads&) = delete;
  ~UntrackedReads() { current = previous_; }

  static bool is_active() { return current != nullptr; }
  static bool should_omit_outputs() { return current != nullptr && current->should_omit_outputs_; }

 private:
  [[gnu::tls_model("initial-exec")]] static inline constinit thread_local const UntrackedReads* current = nullptr;

  const UntrackedReads* previous_;
  bool should_omit_outputs_;
};

}  // namespace reprise::files
