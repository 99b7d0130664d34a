#pragma once

#include <cstdint>

namespace reprise::detail {

/// A thread's floating-point control modes: rounding, flush-to-zero, traps and x87 precision, but no status flag.
enum class FloatEnvironment : std::uint32_t {};

#if defined(__x86_64__)

inline constexpr std::uint32_t sse_flag_mask = 0x3f;

/// The x87 control word is in the high half, and MXCSR in the low half.
[[gnu::always_inline]] inline FloatEnvironment get_float_environment() {
  std::uint32_t sse_register;      // NOLINT(cppcoreguidelines-init-variables)
  std::uint16_t x87_control_word;  // NOLINT(cppcoreguidelines-init-variables)
  __asm__ volatile("stmxcsr %0\n\tfnstcw %1" : "=m"(sse_register), "=m"(x87_control_word));
  return FloatEnvironment{(sse_register & ~sse_flag_mask) | std::uint32_t{x87_control_word} << 16};
}

inline void set_float_environment(FloatEnvironment environment) {
  const auto bits = static_cast<std::uint32_t>(environment);
  __builtin_ia32_ldmxcsr((__builtin_ia32_stmxcsr() & sse_flag_mask) | (bits & 0xffff));
  // A raised x87 flag would trap as soon as it is unmasked.
  const auto x87_control_word = static_cast<std::uint16_t>(bits >> 16);
  __asm__ volatile("fnclex\n\tfldcw %0" : : "m"(x87_control_word) : "memory");
}

#elif defined(__aarch64__)

[[gnu::always_inline]] inline FloatEnvironment get_float_environment() {
  std::uint64_t control_register = 0;
  __asm__ volatile("mrs %0, fpcr" : "=r"(control_register));
  return static_cast<FloatEnvironment>(control_register);
}

inline void set_float_environment(FloatEnvironment environment) {
  __asm__ volatile("msr fpcr, %0" : : "r"(static_cast<std::uint64_t>(environment)) : "memory");
}

#else
#error "Reprise can propagate the floating-point environment only on x86-64 and AArch64"
#endif

}  // namespace reprise::detail
