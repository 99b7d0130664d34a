#include "identity/program_identity.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <xxhash.h>

#include <algorithm>
#include <cstdlib>
#include <vector>

#include "encoding/document.hpp"
#include "identity/file_hash.hpp"
#include "reprise/error.hpp"

namespace reprise {
namespace {

constexpr std::size_t max_listed_name_count = 6;
/// For each task name. A loop may define any number of functions, and the later ones share `omitted_values_hash`.
constexpr std::size_t max_bound_value_count = 32;
constexpr std::uint64_t omitted_values_hash = 0;
constexpr std::size_t hash_digit_count = 16;

using Names = std::vector<std::string>;

std::string format_names(Names names) {
  if (names.size() > max_listed_name_count) {
    names[max_listed_name_count] = fmt::format("and {} more", names.size() - max_listed_name_count);
    names.resize(max_listed_name_count + 1);
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

bool has_linked_code(const ComponentHashes& components) {
  const auto first = components.lower_bound({ComponentKind::linked_code, ""});
  return first != components.end() && first->first.first == ComponentKind::linked_code;
}

void append_missing_code(const ComponentHashes& expected, const ComponentHashes& actual, Names& names) {
  if (!has_linked_code(actual)) return;
  for (const auto& [key, hash] : expected) {
    if (key.first == ComponentKind::linked_code && !actual.contains(key))
      names.push_back(key.second + " (only one of them loads it)");
  }
}

std::uint64_t hash_values(std::string_view values) { return XXH3_64bits(values.data(), values.size()); }

[[noreturn]] void refuse_bound_values(std::string_view task_name) {
  throw Error(fmt::format(
      "cannot resume, because a keyword-only default of the task {}, a variable of its decorator or its inline code "
      "differs from that of the checkpoint. Restore it, or pass --accept-changed-program with --resume or the same "
      "--resume-from",
      task_name));
}

}  // namespace

std::string encode_components(const ComponentHashes& components) { return encode_message_pack(components); }

ComponentHashes decode_components(std::string_view bytes) { return decode_message_pack(bytes).get<ComponentHashes>(); }

void compare_components(const ComponentHashes& left, const ComponentHashes& right, std::string_view parties) {
  Names code;
  Names functions;
  for (const auto& [key, hash] : right) {
    const auto other = left.find(key);
    if (other == left.end() || other->second == hash) continue;
    const auto& [kind, name] = key;
    (kind == ComponentKind::math_function ? functions : code).push_back(name);
  }
  append_missing_code(left, right, code);
  append_missing_code(right, left, code);
  if (!code.empty()) throw Error(fmt::format("the program's code differs between {}: {}", parties, format_names(code)));
  if (!functions.empty()) {
    throw Error(fmt::format(
        "floating-point results differ between {}: {} of the math library (libm). Either its versions differ, or only "
        "some of the CPUs have FMA, in which case --portable-math makes them equal in a new run",
        parties, format_names(functions)));
  }
}

void BoundValues::add_values(const std::string& task_name, std::string_view values, std::uint64_t position) {
  const std::uint64_t hash = hash_values(values);
  if (const auto task = resumed_positions_.find(task_name); task != resumed_positions_.end()) {
    const auto omitted = task->second.find(omitted_values_hash);
    if (task->second.contains(hash)) {
      launched_hashes_[task_name].insert(hash);
    } else if (position < (omitted != task->second.end() ? omitted->second : resumed_position_)) {
      refuse_bound_values(task_name);
    }
  }
  auto& positions = positions_[task_name];
  positions.emplace(positions.size() < max_bound_value_count || positions.contains(hash) ? hash : omitted_values_hash,
                    position);
}

void BoundValues::check_skipped_values(const ListValues& list_values) const {
  for (const auto& [task_name, positions] : resumed_positions_) {
    if (positions.contains(omitted_values_hash)) continue;
    const auto launched = launched_hashes_.find(task_name);
    auto found_hashes = launched != launched_hashes_.end() ? launched->second : std::set<std::uint64_t>{};
    std::set<std::uint64_t> new_hashes;
    for (const std::string& values : list_values(task_name)) {
      const std::uint64_t hash = hash_values(values);
      (positions.contains(hash) ? found_hashes : new_hashes).insert(hash);
    }
    // The skipped iterations may have defined the missing functions, if too few others exist to replace them.
    const std::size_t missing_count = positions.size() - found_hashes.size();
    if (missing_count != 0 && new_hashes.size() >= missing_count) refuse_bound_values(task_name);
  }
}

void BoundValues::take_components(ComponentHashes& components, std::uint64_t position, bool is_resume) {
  resumed_positions_.clear();
  launched_hashes_.clear();
  resumed_position_ = position;
  std::erase_if(components, [&](const auto& component) {
    const auto& [kind, name] = component.first;
    if (kind != ComponentKind::bound_values) return false;
    if (component.second >= position || name.size() < hash_digit_count) return true;
    const std::string task_name = name.substr(hash_digit_count);
    const std::uint64_t hash = std::strtoull(name.substr(0, hash_digit_count).c_str(), nullptr, 16);
    positions_[task_name][hash] = component.second;
    if (is_resume) resumed_positions_[task_name][hash] = component.second;
    return true;
  });
}

void BoundValues::append_components(ComponentHashes& components) const {
  for (const auto& [task_name, positions] : positions_) {
    for (const auto& [hash, position] : positions)
      components[{ComponentKind::bound_values, fmt::format("{:0{}x}{}", hash, hash_digit_count, task_name)}] = position;
  }
}

void ProgramIdentity::merge_components(const ComponentHashes& components, std::string_view parties) {
  const std::scoped_lock lock(mutex_);
  compare_components(known_, components, parties);
  known_.insert(components.begin(), components.end());
}

ComponentHashes ProgramIdentity::get_known_components() {
  const std::scoped_lock lock(mutex_);
  ComponentHashes components = known_;
  bound_values_.append_components(components);
  return components;
}

void ProgramIdentity::add_own_components(const ComponentHashes& components) {
  const std::scoped_lock lock(mutex_);
  merge_components(components, "this use and an earlier one in the run");
  new_components_.insert(components.begin(), components.end());
}

void ProgramIdentity::add_loaded_code() {
  const std::scoped_lock lock(mutex_);
  // Components that conflict stay in unmerged_code_, so that every later call throws too.
  if (options_.scan_code) unmerged_code_.merge(options_.scan_code());
  try {
    add_own_components(unmerged_code_);
  } catch (const Error& error) {
    throw Error(fmt::format("{}. Restore it, or pass --accept-changed-program with --resume or the same --resume-from",
                            error.what()));
  }
  unmerged_code_.clear();
  if (!options_.take_unloaded_names) return;
  // Nodes may each load another library of one name for a moment, so those are compared only by their paths.
  for (const std::string& name : options_.take_unloaded_names()) {
    const std::pair key(ComponentKind::loaded_code, name);
    if (new_components_.erase(key) != 0) known_.erase(key);
  }
}

ComponentHashes ProgramIdentity::take_new_components() {
  const std::scoped_lock lock(mutex_);
  add_loaded_code();
  return std::exchange(new_components_, {});
}

void ProgramIdentity::add_components_of_node(const ComponentHashes& components, std::uint64_t node_index) {
  merge_components(components, fmt::format("node {} and another node", node_index));
}

void ProgramIdentity::add_bound_values(const std::string& task_name, std::string_view values, std::uint64_t position) {
  const std::scoped_lock lock(mutex_);
  bound_values_.add_values(task_name, values, position);
}

void ProgramIdentity::check_skipped_bound_values(const BoundValues::ListValues& list_values) {
  std::unique_lock lock(mutex_);
  const BoundValues bound_values = bound_values_;
  lock.unlock();  // list_values waits for the GIL, whose holder may load a library.
  bound_values.check_skipped_values(list_values);
}

void ProgramIdentity::add_components_of_checkpoint(ComponentHashes components, std::uint64_t invocation_id,
                                                   std::uint64_t position) {
  const std::scoped_lock lock(mutex_);
  const bool is_resume = invocation_id != options_.invocation_id;
  std::erase_if(components, [&](const auto& component) {
    const auto& [kind, name] = component.first;
    if (kind == ComponentKind::input_file && hash_file(name).value_or(component.second) != component.second)
      throw Error(fmt::format("cannot resume, because the content of the input file {} differs", name));
    return kind == ComponentKind::input_file ||
           (is_resume && (options_.is_changed_program_accepted || kind == ComponentKind::support_code));
  });
  bound_values_.take_components(components, position, is_resume);
  try {
    merge_components(components, "the checkpoint and this process");
  } catch (const Error& error) {
    throw Error(
        fmt::format("cannot continue, because the program has changed: {}. Restore it, or pass --resume "
                    "--accept-changed-program",
                    error.what()));
  }
}

}  // namespace reprise
