// What determines a run's results besides its stream and its input files: code, and the math library's rounding.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace reprise {

/// The values are part of the checkpoint format.
enum class ComponentKind : std::uint8_t {
  math_function,
  linked_code,   ///< The executable, or one of its own libraries that was loaded before the Runtime was created.
  loaded_code,   ///< One of its own libraries that was loaded later, perhaps on some nodes only.
  support_code,  ///< libreprise, or a library of the system.
  input_file,    ///< Only in checkpoints of Reprise 0.3.
  bound_values   ///< See BoundValues.
};

/// The hash of each component, by kind and name.
using ComponentHashes = std::map<std::pair<ComponentKind, std::string>, std::uint64_t>;

std::string encode_components(const ComponentHashes& components);
/// Throws std::exception if `bytes` is malformed.
ComponentHashes decode_components(std::string_view bytes);

/// Throws Error, with the names of the components, if `left` and `right` conflict. `parties` completes "... differs
/// between".
void compare_components(const ComponentHashes& left, const ComponentHashes& right, std::string_view parties);

/// What Python tasks receive besides their arguments: keyword-only defaults and the variables of decorators. Only a
/// resume compares them, since they may differ between nodes without an effect on the results.
class BoundValues {
 public:
  /// Returns the encoded values of each existing function with a task's name.
  using ListValues = std::function<std::vector<std::string>(const std::string& task_name)>;

  /// Records a function that is first launched at `position`. Throws Error if that precedes a resumed checkpoint,
  /// which has only other values for `task_name`.
  void add_values(const std::string& task_name, std::string_view values, std::uint64_t position);
  /// Call after a jump over launches. Throws Error if a task has new values in place of ones of a resumed checkpoint.
  void check_skipped_values(const ListValues& list_values) const;
  /// Removes the components of ComponentKind::bound_values from those of a checkpoint at `position`.
  void take_components(ComponentHashes& components, std::uint64_t position, bool is_resume);
  void append_components(ComponentHashes& components) const;

 private:
  /// By task name and hash, the position of the first launch.
  using Positions = std::map<std::string, std::map<std::uint64_t, std::uint64_t>>;

  Positions positions_;
  Positions resumed_positions_;
  std::map<std::string, std::set<std::uint64_t>> launched_hashes_;  ///< Of resumed_positions_, by this process.
  std::uint64_t resumed_position_ = 0;
};

/// The components that one process knows of: its own, and those of the checkpoint and of other nodes. Thread-safe.
/// Every function that adds components throws Error if they conflict with the known ones.
class ProgramIdentity {
 public:
  struct Options {
    /// Equal in all epochs between a user's command and the end of the run, and different after `--resume`.
    std::uint64_t invocation_id = 0;
    bool is_changed_program_accepted = false;
    /// Returns the components that the process has loaded since the last call.
    std::function<ComponentHashes()> scan_code{};
    /// Returns the file names of the libraries that those calls have found unloaded.
    std::function<std::vector<std::string>()> take_unloaded_names{};
  };

  ProgramIdentity(ComponentHashes initial_components, Options options)
      : options_(std::move(options)), initial_components_(initial_components), known_(std::move(initial_components)) {}

  [[nodiscard]] std::uint64_t get_invocation_id() const { return options_.invocation_id; }
  [[nodiscard]] bool is_changed_program_accepted() const { return options_.is_changed_program_accepted; }
  [[nodiscard]] const ComponentHashes& get_initial_components() const { return initial_components_; }
  [[nodiscard]] ComponentHashes get_known_components();

  void add_own_components(const ComponentHashes& components);
  /// Adds the result of Options::scan_code.
  void add_loaded_code();
  /// Returns the components that this process has added since the last call.
  ComponentHashes take_new_components();
  void add_components_of_node(const ComponentHashes& components, std::uint64_t node_index);
  /// After `--resume`, support code is left out, and so is all code if the user has accepted a changed program.
  void add_components_of_checkpoint(ComponentHashes components, std::uint64_t invocation_id, std::uint64_t position);
  /// These call the methods of BoundValues.
  void add_bound_values(const std::string& task_name, std::string_view values, std::uint64_t position);
  void check_skipped_bound_values(const BoundValues::ListValues& list_values);

 private:
  void merge_components(const ComponentHashes& components, std::string_view parties);

  const Options options_;
  const ComponentHashes initial_components_;
  std::recursive_mutex mutex_;
  ComponentHashes known_;
  ComponentHashes new_components_;
  ComponentHashes unmerged_code_;
  BoundValues bound_values_;
};

}  // namespace reprise
