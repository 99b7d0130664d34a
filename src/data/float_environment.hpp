#pragma once

#include "reprise/detail/float_environment.hpp"

namespace reprise {

using detail::FloatEnvironment;
using detail::get_float_environment;

/// Writing the control registers costs far more than reading them, so this writes them only if they differ.
inline void apply_float_environment(FloatEnvironment environment) {
  if (get_float_environment() != environment) [[unlikely]] {
    detail::set_float_environment(environment);
  }
}

/// Its destructor restores the floating-point environment that the thread had before its construction.
class FloatEnvironmentScope {
 public:
  FloatEnvironmentScope() = default;
  explicit FloatEnvironmentScope(FloatEnvironment environment) {
    if (environment != previous_) detail::set_float_environment(environment);
  }
  FloatEnvironmentScope(const FloatEnvironmentScope&) = delete;
  FloatEnvironmentScope& operator=(const FloatEnvironmentScope&) = delete;
  ~FloatEnvironmentScope() { apply_float_environment(previous_); }

 private:
  FloatEnvironment previous_ = get_float_environment();
};

}  // namespace reprise
