// glibc selects a variant of each math function for the CPU, and the variants round some results differently.
#pragma once

#include "identity/program_identity.hpp"

namespace reprise {

/// The value of GLIBC_TUNABLES that selects the variants that every x86-64 CPU can run.
inline constexpr const char* portable_math_tunable = "glibc.cpu.hwcaps=-FMA,-FMA4,-FMA_Usable,-FMA4_Usable";

/// Hashes the results of each function on fixed arguments, in the default floating-point environment.
ComponentHashes compute_math_fingerprint();

/// Whether this process uses the variants that `portable_math_tunable` selects.
bool is_math_portable();

}  // namespace reprise
