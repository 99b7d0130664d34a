#pragma once

#include "reprise/detail/float_environment.hpp"

namespace reprise {

using detail::apply_float_environment;
using detail::FloatEnvironment;
using detail::get_float_environment;

/// The result of get_float_environment() in a new process.
#if defined(__x86_64__)
inline constexpr FloatEnvironment default_float_environment{0x037f1fa0};
#else
inline constexpr FloatEnvironment default_float_environment{};
#endif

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
