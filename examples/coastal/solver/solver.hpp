// The solver library: depth-averaged shallow-water equations by cell-centred finite volumes.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>

#include "common/fields.hpp"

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
};

class Scheme;

class Solver {
 public:
  /// Starts from still water. `runtime` and `mesh` must outlive the solver.
  Solver(reprise::Runtime& runtime, const MeshFields& mesh, const Options& options);
  ~Solver();
  Solver(const Solver&) = delete;
  Solver& operator=(const Solver&) = delete;

  /// Issues one step. Calls `on_first_iteration` from inside the substep loop or the conjugate gradient loop, at a
  /// point where get_fields() still describes the start of the step.
  void advance_step(reprise::Field<Forcing> forcing, const std::function<void()>& on_first_iteration);

  /// `flow` rotates between time levels, so call this again after each step.
  [[nodiscard]] const FlowFields& get_fields() const { return fields_; }

 private:
  reprise::Future<double> compute_step_duration();

  reprise::Runtime& runtime_;
  const MeshFields& mesh_;
  FlowFields fields_;
  reprise::Field<Flow> next_flow_;
  std::unique_ptr<Scheme> scheme_;
  std::deque<reprise::Future<double>> step_durations_;
};

}  // namespace coastal::solver
