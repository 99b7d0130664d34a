#pragma once

// Compiles a function for several instruction sets, of which the loader selects one. The results are bit-identical,
// because the build neither contracts nor reassociates floating-point operations. The selection runs before
// ThreadSanitizer is initialized, and would crash under it.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__) && !defined(__clang__)
#define COASTAL_VECTORIZED __attribute__((target_clones("avx512f", "avx2", "default"), flatten))
#else
#define COASTAL_VECTORIZED
#endif
