#pragma once

#include <cstddef>

// Compiles a function for several instruction sets, of which the loader selects one. The results are bit-identical,
// because the build neither contracts nor reassociates floating-point operations. The selection runs before
// ThreadSanitizer is initialized, and would crash under it.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__) && !defined(__clang__)
#define COASTAL_VECTORIZED __attribute__((target_clones("avx512f", "avx2", "default"), flatten))
#else
#define COASTAL_VECTORIZED
#endif

namespace coastal {

template <class T>
void prefetch_object(const T& object) {
  constexpr std::size_t cache_line_size = 64;
#pragma GCC unroll 32
  for (std::size_t offset = 0; offset < sizeof(T); offset += cache_line_size) {
    __builtin_prefetch(reinterpret_cast<const char*>(&object) + offset);
  }
}

}  // namespace coastal
