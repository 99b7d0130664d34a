#include "diagnostics/launch_difference.hpp"

#include <fmt/format.h>

#include "data/names.hpp"

namespace reprise {
namespace {

std::string describe_shape(LaunchView launch) {
  std::string text = fmt::format("{} access{}", launch.get_access_count(), launch.get_access_count() == 1 ? "" : "es");
  if (launch.is_index()) text += fmt::format(", {} points", launch.get_point_count());
  if (launch.get_form() == detail::Form::placed) {
    text += fmt::format(", placed at tile {} of {}", launch.get_placement().tile, launch.get_placement().tile_count);
  }
  return launch.has_output() ? text + ", an output file" : text;
}

std::string describe_field(const Registry& registry, AccessWord access) {
  if (!registry.has_field(access.get_field_key())) return "a destroyed field";
  const FieldEntry& field = registry.get_field(access.get_field_key());
  return fmt::format("field \"{:.100}\"", field.name);
}

std::string describe_subset(const Registry& registry, AccessWord access) {
  if (!registry.has_subset(access.get_subset_key())) return "a destroyed subset";
  const SubsetEntry& subset = registry.get_subset(access.get_subset_key());
  if (subset.is_list) return fmt::format("a list of {} subsets", subset.members.size());
  const IndexRange bounds = subset.indices.get_bounds();
  const std::string range = fmt::format("[{}, {})", bounds.begin, bounds.end);
  if (subset.indices.get_runs().size() == 1) return "the range " + range;
  return fmt::format("{} indices in {}", subset.indices.get_size(), range);
}

/// Two different things may have one description.
std::string describe_change(const std::string& actual, const std::string& expected) {
  return fmt::format("{} instead of {}", actual, actual == expected ? "another like it" : expected);
}

}  // namespace

LaunchDifference find_difference(LaunchView actual, LaunchView expected) {
  if (&actual.get_task() != &expected.get_task()) return {MismatchKind::task};
  if (actual.get_words()[0] != expected.get_words()[0] || actual.get_form_value() != expected.get_form_value()) {
    return {MismatchKind::shape};
  }
  for (std::size_t index = 0; index < actual.get_access_count(); ++index) {
    const AccessWord access = actual.get_access(index);
    const AccessWord expected_access = expected.get_access(index);
    if (access.get_field_key() != expected_access.get_field_key()) return {MismatchKind::field, index};
    if (access.get_subset_key() != expected_access.get_subset_key()) return {MismatchKind::subset, index};
    if (access.word != expected_access.word) return {MismatchKind::privilege, index};
  }
  return {MismatchKind::shape};
}

std::string describe_difference(const Registry& registry, LaunchView actual, LaunchView expected) {
  const auto [kind, index] = find_difference(actual, expected);
  if (kind == MismatchKind::task) return "another task was launched";
  if (kind == MismatchKind::shape) {
    return "the launch has " + describe_change(describe_shape(actual), describe_shape(expected));
  }
  const AccessWord access = actual.get_access(index);
  const AccessWord expected_access = expected.get_access(index);
  const std::string field = describe_field(registry, access);
  if (kind == MismatchKind::field) {
    return fmt::format("the {} access uses {}", format_ordinal(index),
                       describe_change(field, describe_field(registry, expected_access)));
  }
  if (kind == MismatchKind::subset) {
    return fmt::format("the {} access, to {}, uses {}", format_ordinal(index), field,
                       describe_change(describe_subset(registry, access), describe_subset(registry, expected_access)));
  }
  return fmt::format("the {} access, to {}, has the privilege {} instead of {}", format_ordinal(index), field,
                     get_privilege_name(access.get_privilege()), get_privilege_name(expected_access.get_privilege()));
}

}  // namespace reprise
