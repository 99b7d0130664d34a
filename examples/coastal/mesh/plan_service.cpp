#include "mesh/plan_service.hpp"

#include <array>
#include <vector>

#include "common/record_reader.hpp"
#include "mesh/digest.hpp"

namespace coastal::mesh {
namespace {

/// The default tile count is not known before the plan, and is about that of the lagoon for a small file.
std::uint32_t count_planners(const MeshInput& input, const Options& options) {
  constexpr std::size_t tiles_per_planner = 128;
  constexpr std::size_t maximum_planner_count = 32;
  const std::size_t tile_count =
      options.tile_count != 0 ? options.tile_count : std::size_t{1} << (2 * options.refinement_level);
  return input.is_small ? std::clamp<std::size_t>(tile_count / tiles_per_planner, 1, maximum_planner_count) : 1;
}

}  // namespace

PlanService::PlanService(reprise::Runtime& runtime, const MeshInput& input, const Options& options)
    : runtime_(runtime),
      input_(input),
      options_(options),
      digest_(extend_digest(extend_digest(input.digest, options.stations),
                            std::array<std::uint64_t, 2>{options.refinement_level, options.tile_count})),
      planner_count_(count_planners(input, options)) {}

std::vector<std::string> PlanService::validate_input() {
  // A warning ends with a newline, and an error with a null character.
  const auto list_messages = [](const reprise::TaskContext& context) {
    std::string text;
    try {
      for (const std::string& warning : get_service(context).get_plan().get_warnings()) text += warning + '\n';
    } catch (const InputError& exception) {
      text = std::string(exception.what()) + '\0';
    }
    context.set_result(std::as_bytes(std::span(text)));
  };
  std::vector<reprise::Future<std::vector<char>>> results;
  for (std::uint32_t planner = 0; planner < planner_count_; ++planner) {
    results.emplace_back(launch_task("plan_mesh", list_messages, {}, 0, planner, reprise::CallSite::get_current()));
  }
  std::vector<std::string> warnings;
  std::string message;
  for (const char character : runtime_.wait(runtime_.gather(results))) {
    if (character == '\0') throw InputError(message);
    if (character != '\n') {
      message += character;
      continue;
    }
    if (std::ranges::count(warnings, message) == 0) warnings.push_back(message);
    message.clear();
  }
  return warnings;
}

const MeshPlan& PlanService::get_plan() {
  const std::scoped_lock lock(plan_mutex_);
  if (!plan_) plan_.emplace(input_.load(), options_);
  return *plan_;
}

reprise::DynamicFuture PlanService::launch_task(std::string_view name, void (*function)(const reprise::TaskContext&),
                                                reprise::ElementType result_type, std::uint64_t tile,
                                                std::uint32_t planner, reprise::CallSite site) {
  const Arguments arguments{digest_, tile};
  return runtime_.launch_dynamic(
      runtime_.define_task(name, function, this, result_type),
      {.arguments = std::as_bytes(std::span(&arguments, 1)), .placement = reprise::Placement{planner, planner_count_}},
      site);
}

}  // namespace coastal::mesh
