// The solver library: depth-averaged shallow-water equations by cell-centred finite volumes.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>

#include "common/fields.hpp"
#include "common/wind.hpp"
#include "solver/step_control.hpp"

namespace coastal::solver {

enum class Method { explicit_substeps, semi_implicit };

struct Friction {
  double quadratic = 0.0025;  ///< Bed stress over density is `quadratic * |u| * u`.
  double linear = 0;          ///< Deceleration is `linear * u`.
};

struct Options {
  Method method = Method::explicit_substeps;
  Friction friction{};
  double initial_elevation = 0;
  std::uint64_t cfl_interval = 20;  ///< Limits the steps between evaluations of the CFL condition.
};

class Scheme;

class Solver {
 public:
  /// Starts from still water. `runtime` and `mesh` must outlive the solver.
  Solver(reprise::Runtime& runtime, const MeshFields& mesh, const Options& options);
  ~Solver();
  Solver(const Solver&) = delete;
  Solver& operator=(const Solver&) = delete;

  /// Call it once before each step. `step` counts the earlier steps. `discharges` has one value for each river.
  double choose_step_duration(std::uint64_t step, double boundary_elevation, std::span<const double> discharges);
  /// Issues one step. Calls `on_first_iteration` from inside the substep loop or the conjugate gradient loop, at a
  /// point where get_fields() still describes the start of the step. `wind` is null without a gridded wind.
  void advance_step(double duration, const Forcing& forcing, std::span<const double> discharges, const WindFields* wind,
                    const std::function<void()>& on_first_iteration);

  /// `flow` rotates between time levels, so call this again after each step.
  [[nodiscard]] const FlowFields& get_fields() const { return fields_; }
  StepControl& get_step_control() { return step_control_; }
  /// For a hot start, after `flow` has been loaded.
  void set_time(double time) { fields_.time = time; }

 private:
  reprise::Runtime& runtime_;
  const MeshFields& mesh_;
  Friction friction_;
  FlowFields fields_;
  reprise::Field<Flow> next_flow_;
  std::unique_ptr<Scheme> scheme_;
  StepControl step_control_;
};

}  // namespace coastal::solver
