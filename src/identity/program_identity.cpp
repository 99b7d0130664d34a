#include "identity/program_identity.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <xxhash.h>

#include <algorithm>
#include <vector>

#include "encoding/document.hpp"
#include "identity/file_hash.hpp"
#include "reprise/error.hpp"

namespace reprise {
namespace {

constexpr std::size_t max_listed_name_count = 6;
/// The hash of ComponentKind::bound_values if the functions of one name differ, as those that a loop defines may.
constexpr std::uint64_t varying_values_hash = 0;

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

void merge_bound_values(ComponentHashes& components, const ComponentHashes::key_type& key, std::uint64_t hash) {
  std::uint64_t& known_hash = components.emplace(key, hash).first->second;
  if (known_hash != hash) known_hash = varying_values_hash;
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

void ProgramIdentity::merge_components(const ComponentHashes& components, std::string_view parties) {
  const std::scoped_lock lock(mutex_);
  compare_components(known_, components, parties);
  known_.insert(components.begin(), components.end());
}

ComponentHashes ProgramIdentity::get_known_components() {
  const std::scoped_lock lock(mutex_);
  ComponentHashes components = known_;
  components.insert(bound_values_.begin(), bound_values_.end());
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
    throw Error(fmt::format("{}. Restore it, or pass --resume --accept-changed-program", error.what()));
  }
  unmerged_code_.clear();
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
  const std::pair key(ComponentKind::bound_values, task_name);
  const std::uint64_t hash = XXH3_64bits(values.data(), values.size());
  if (const auto resumed = resumed_bound_values_.find(key);
      position < resumed_position_ && resumed != resumed_bound_values_.end() && resumed->second != hash &&
      resumed->second != varying_values_hash) {
    throw Error(
        fmt::format("cannot resume, because a keyword-only default of the task {}, or a variable of its decorator, "
                    "differs from that of the checkpoint. Restore it, or pass --resume --accept-changed-program",
                    task_name));
  }
  merge_bound_values(bound_values_, key, hash);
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
  const ComponentHashes bound_values(components.lower_bound({ComponentKind::bound_values, ""}), components.end());
  for (const auto& [key, hash] : bound_values) {
    merge_bound_values(bound_values_, key, hash);
    components.erase(key);
  }
  resumed_bound_values_ = is_resume ? bound_values : ComponentHashes{};
  resumed_position_ = position;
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
