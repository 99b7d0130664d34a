#pragma once

#include <cstdint>

namespace reprise::detail {

/// A thread's floating-point control modes: rounding, flush-to-zero, traps and x87 precision.
enum class FloatEnvironment : std::uint32_t {};

#if defined(__x86_64__)

/// The x87 control word is in the high half, and MXCSR with its status flags in the low half.
[[gnu::always_inline]] inline FloatEnvironment get_float_environment_with_flags() {
  std::uint32_t sse_register;      // NOLINT(cppcoreguidelines-init-variables)
  std::uint16_t x87_control_word;  // NOLINT(cppcoreguidelines-init-variables)
  __asm__ volatile("stmxcsr %0\n\tfnstcw %1" : "=m"(sse_register), "=m"(x87_control_word));
  return FloatEnvironment{sse_register | std::uint32_t{x87_control_word} << 16};
}

/// Only the inexact flag is set. Nearly every task leaves it so, and loading an unchanged MXCSR is cheap.
[[gnu::always_inline]] inline FloatEnvironment get_float_environment() {
  return FloatEnvironment{(static_cast<std::uint32_t>(get_float_environment_with_flags()) & ~0x3fU) | 0x20U};
}

[[gnu::always_inline]] inline void apply_float_environment(FloatEnvironment environment) {
  const std::uint32_t sse_register = static_cast<std::uint32_t>(environment) & 0xffff;
  const auto x87_control_word = static_cast<std::uint16_t>(static_cast<std::uint32_t>(environment) >> 16);
  std::uint16_t previous_word;  // NOLINT(cppcoreguidelines-init-variables)
  __asm__ volatile("ldmxcsr %1\n\tfnstcw %0" : "=m"(previous_word) : "m"(sse_register) : "memory");
  // A raised x87 flag would trap as soon as it is unmasked.
  if (previous_word != x87_control_word) __asm__ volatile("fnclex\n\tfldcw %0" : : "m"(x87_control_word) : "memory");
}

#elif defined(__aarch64__)

[[gnu::always_inline]] inline FloatEnvironment get_float_environment() {
  std::uint64_t control_register = 0;
  __asm__ volatile("mrs %0, fpcr" : "=r"(control_register));
  return static_cast<FloatEnvironment>(control_register);
}

inline FloatEnvironment get_float_environment_with_flags() { return get_float_environment(); }

inline void apply_float_environment(FloatEnvironment environment) {
  __asm__ volatile("msr fpcr, %0" : : "r"(static_cast<std::uint64_t>(environment)) : "memory");
}

#else
#error "Reprise can propagate the floating-point environment only on x86-64 and AArch64"
#endif

}  // namespace reprise::detail
