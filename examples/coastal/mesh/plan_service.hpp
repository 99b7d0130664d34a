#pragma once

#include <cstdint>
#include <cstring>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>

#include "mesh/mesh_input.hpp"
#include "mesh/mesh_plan.hpp"

namespace coastal::mesh {

/// Runs the member functions of MeshPlan as tasks on the planners: the nodes that load the mesh. A large mesh file has
/// one. Otherwise each group of tiles has its own, so that no node sends to all others.
///
/// The plan is a cache, not state: it is a function of the input and the options, and whichever task needs it first
/// computes it. So no checkpoint holds it, and a resume after the set-up does not parse the file. Every task has the
/// digest of the input and the options as an argument, so a resume refuses a change in either.
///
/// Wait for all queries before destroying the service.
class PlanService {
 public:
  /// All arguments must outlive the service.
  PlanService(reprise::Runtime& runtime, const MeshInput& input, const Options& options);

  /// Call it before any query. Blocks, and throws InputError on every node if the mesh or the options are invalid.
  /// Returns the warnings.
  std::vector<std::string> validate_input();

  /// Issues `Method`, on the planner of `tile`, with `tile` as its argument if it has one. `name` appears in reports.
  template <auto Method>
  auto query(std::string_view name, std::uint64_t tile = 0, std::uint64_t tile_count = 1,
             reprise::CallSite site = reprise::CallSite::get_current()) {
    using Result = std::remove_cvref_t<decltype(call_method<Method>(*plan_, tile))>;
    constexpr bool is_plain = std::is_trivially_copyable_v<Result>;
    const auto run_query = [](const reprise::TaskContext& context) {
      Arguments arguments;
      std::memcpy(&arguments, context.get_arguments().data(), sizeof(arguments));
      const auto& result = call_method<Method>(get_service(context).get_plan(), arguments.tile);
      if constexpr (is_plain) {
        context.set_result(std::as_bytes(std::span(&result, 1)));
      } else {
        context.set_result(std::as_bytes(std::span(result)));
      }
    };
    return reprise::Future<Result>(launch_task(name, run_query,
                                               is_plain ? reprise::element_type_of<Result> : reprise::ElementType{},
                                               tile, tile * planner_count_ / tile_count, site));
  }
  [[nodiscard]] std::size_t get_planner_count() const { return planner_count_; }

 private:
  struct Arguments {
    std::uint64_t digest = 0;
    std::uint64_t tile = 0;
  };

  template <auto Method>
  static decltype(auto) call_method(const MeshPlan& plan, [[maybe_unused]] std::uint64_t tile) {
    if constexpr (std::is_invocable_v<decltype(Method), const MeshPlan&>) {
      return (plan.*Method)();
    } else {
      return (plan.*Method)(tile);
    }
  }
  static PlanService& get_service(const reprise::TaskContext& context) {
    return *static_cast<PlanService*>(context.user_data);
  }
  /// Thread-safe. Throws InputError.
  const MeshPlan& get_plan();
  reprise::DynamicFuture launch_task(std::string_view name, void (*function)(const reprise::TaskContext&),
                                     reprise::ElementType result_type, std::uint64_t tile, std::uint32_t planner,
                                     reprise::CallSite site);

  reprise::Runtime& runtime_;
  const MeshInput& input_;
  const Options& options_;
  std::uint64_t digest_;
  std::uint32_t planner_count_;
  std::mutex plan_mutex_;
  std::optional<MeshPlan> plan_;
};

}  // namespace coastal::mesh
