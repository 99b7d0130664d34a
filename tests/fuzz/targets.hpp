// Each target passes one input to a parser. It returns if the parser accepts the input or refuses it as documented, and
// throws or crashes otherwise.
#pragma once

#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace reprise::fuzzing {

struct Target {
  std::string name;
  void (*parse_input)(std::string_view input) = nullptr;
  std::vector<std::string> seeds;
};

std::vector<Target> list_endpoint_targets();
std::vector<Target> list_message_targets();
std::vector<Target> list_checkpoint_targets();
std::vector<Target> list_coastal_targets();
std::vector<Target> list_output_targets();
std::vector<Target> list_command_targets();
std::vector<Target> list_explain_targets();
std::vector<Target> list_file_targets();

inline std::vector<Target> list_targets() {
  std::vector<Target> targets;
  for (const auto list : {list_endpoint_targets, list_message_targets, list_checkpoint_targets, list_coastal_targets,
                          list_command_targets, list_explain_targets, list_file_targets, list_output_targets}) {
    for (Target& target : list()) targets.push_back(std::move(target));
  }
  return targets;
}

/// Not a std::exception, so that no handler of a parser's errors catches it.
struct PropertyViolation {
  const char* property;
};

inline void require_property(bool is_satisfied, const char* property) {
  if (!is_satisfied) throw PropertyViolation{property};
}

/// Returns false if `parse` throws an `Exception`.
template <class Exception = std::exception>
bool try_parse(auto parse) {
  try {
    parse();
    return true;
  } catch (const Exception&) {
    return false;
  }
}

}  // namespace reprise::fuzzing
