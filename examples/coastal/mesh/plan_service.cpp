#include "mesh/plan_service.hpp"

#include <array>
#include <vector>

#include "common/record_reader.hpp"
#include "mesh/digest.hpp"

namespace coastal::mesh {

PlanService::PlanService(reprise::Runtime& runtime, const MeshInput& input, const Options& options)
    : runtime_(runtime),
      input_(input),
      options_(options),
      digest_(extend_digest(extend_digest(input.digest, options.stations),
                            std::array<std::uint64_t, 2>{options.refinement_level, options.tile_count})) {}

void PlanService::validate_input() {
  const auto find_error = [](const reprise::TaskContext& context) {
    std::string error;
    try {
      get_service(context).get_plan();
    } catch (const InputError& exception) {
      error = exception.what();
    }
    context.set_result(std::as_bytes(std::span(error)));
  };
  const reprise::DynamicFuture result = launch_task("plan_mesh", find_error, {}, 0, reprise::CallSite::get_current());
  const std::string_view error = runtime_.wait_dynamic(result, reprise::CallSite::get_current());
  if (!error.empty()) throw InputError(std::string(error));
}

const MeshPlan& PlanService::get_plan() {
  const std::scoped_lock lock(plan_mutex_);
  if (!plan_) plan_.emplace(input_.load(), options_);
  return *plan_;
}

reprise::DynamicFuture PlanService::launch_task(std::string_view name, void (*function)(const reprise::TaskContext&),
                                                reprise::ElementType result_type, std::uint64_t tile,
                                                reprise::CallSite site) {
  const Arguments arguments{digest_, tile};
  return runtime_.launch_dynamic(
      runtime_.define_task(name, function, this, result_type),
      {.arguments = std::as_bytes(std::span(&arguments, 1)), .placement = reprise::Placement{}}, site);
}

}  // namespace coastal::mesh
