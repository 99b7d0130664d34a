#pragma once

#include <cfenv>

namespace reprise {

/// While it exists, the thread's arithmetic triggers none of the program's traps and leaves no exception flag behind.
class FloatExceptionMask {
 public:
  FloatExceptionMask() { std::feholdexcept(&environment_); }
  FloatExceptionMask(const FloatExceptionMask&) = delete;
  FloatExceptionMask& operator=(const FloatExceptionMask&) = delete;
  ~FloatExceptionMask() { std::fesetenv(&environment_); }

 private:
  std::fenv_t environment_{};
};

}  // namespace reprise
