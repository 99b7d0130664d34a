#pragma once

#include "reprise/detail/float_environment.hpp"

namespace reprise {

using detail::apply_float_environment;
using detail::FloatEnvironment;
using detail::get_float_environment;

/// Its destructor restores the floating-point environment that the thread had before its construction.
class FloatEnvironmentScope {
 public:
  FloatEnvironmentScope() = default;
  explicit FloatEnvironmentScope(FloatEnvironment environment) { apply_float_environment(environment); }
  FloatEnvironmentScope(const FloatEnvironmentScope&) = delete;
  FloatEnvironmentScope& operator=(const FloatEnvironmentScope&) = delete;
  ~FloatEnvironmentScope() { apply_float_environment(previous_); }

 private:
  FloatEnvironment previous_ = detail::get_float_environment_with_flags();
};

}  // namespace reprise
