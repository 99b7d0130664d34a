// XXH3 for long inputs.
#pragma once

#include <xxhash.h>
#if defined(__x86_64__) && __has_include(<xxh_x86dispatch.h>)
#include <xxh_x86dispatch.h>  // Redirects the calls to the widest vector instructions of the CPU.
#endif

#include <cstdint>

namespace reprise {

/// libxxhash 0.8.1 returns from its AVX code with the upper halves of the vector registers in use, which makes later
/// SSE code on the thread, such as a task's, up to 3 times slower. See journal/porting-examples.md.
inline std::uint64_t clear_upper_registers(std::uint64_t hash) {
#ifdef __x86_64__
  // The operand orders the instruction after the library call, which is declared pure.
  if (__builtin_cpu_supports("avx")) {
    __asm__ volatile("vzeroupper"
                     : "+r"(hash)
                     :
                     : "memory", "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", "xmm8", "xmm9",
                       "xmm10", "xmm11", "xmm12", "xmm13", "xmm14", "xmm15");
  }
#endif
  return hash;
}

}  // namespace reprise
