#include "identity/math_fingerprint.hpp"

#include <dlfcn.h>
#include <xxhash.h>

#include <cfenv>
#include <cmath>
#include <cstring>
#include <vector>

#if defined(__x86_64__) && __has_include(<sys/platform/x86.h>)
#ifndef _Bool
#define _Bool bool  // The header uses it, and Clang's stdbool.h omits it in standard C++.
#endif
#include <sys/platform/x86.h>
#endif

namespace reprise {
namespace {

/// The variants of sin, exp and pow with and without FMA differ in about one result of 1,500.
constexpr std::size_t large_sample_count = 4096;
constexpr std::size_t small_sample_count = 512;

template <class T>
using NamedFunctions = std::initializer_list<std::pair<const char*, T (*)(T)>>;

/// The arguments are in (0, 1).
template <class T>
void hash_functions(NamedFunctions<T> functions, std::size_t sample_count, ComponentHashes& hashes) {
  std::vector<T> results(sample_count);
  for (const auto& [name, function] : functions) {
    T (*volatile const opaque_function)(T) = function;  // Keeps the compiler from evaluating the calls.
    std::uint64_t bits = 0;
    for (T& result : results) {
      bits += 0x9e3779b97f4a7c15;
      result = opaque_function(static_cast<T>(static_cast<double>(bits >> 11) * 0x1p-53));
    }
    hashes[{ComponentKind::math_function, name}] = XXH3_64bits(results.data(), sample_count * sizeof(T));
  }
}

}  // namespace

ComponentHashes compute_math_fingerprint() {
  std::fenv_t environment;
  std::fegetenv(&environment);
  std::fesetenv(FE_DFL_ENV);
  ComponentHashes hashes;
  hash_functions<double>({{"sin", [](double x) { return sin(8 * x); }},
                          {"cos", [](double x) { return cos(8 * x); }},
                          {"tan", [](double x) { return tan(8 * x); }},
                          {"exp", [](double x) { return exp(8 * x); }},
                          {"log", log},
                          {"pow", [](double x) { return pow(x, 1.7); }},
                          {"atan2", [](double x) { return atan2(x, 0.3); }}},
                         large_sample_count, hashes);
  hash_functions<double>(
      {{"asin", asin},   {"acos", acos},     {"atan", atan},   {"sinh", sinh},
       {"cosh", cosh},   {"tanh", tanh},     {"asinh", asinh}, {"atanh", atanh},
       {"exp2", exp2},   {"exp10", exp10},   {"expm1", expm1}, {"log2", log2},
       {"log10", log10}, {"log1p", log1p},   {"cbrt", cbrt},   {"erf", erf},
       {"erfc", erfc},   {"tgamma", tgamma}, {"j0", j0},       {"hypot", [](double x) { return hypot(x, 0.3); }}},
      small_sample_count, hashes);
  hash_functions<float>({{"sinf", sinf},
                         {"cosf", cosf},
                         {"tanf", tanf},
                         {"expf", expf},
                         {"logf", logf},
                         {"asinf", asinf},
                         {"acosf", acosf},
                         {"atanf", atanf},
                         {"tanhf", tanhf},
                         {"log10f", log10f},
                         {"cbrtf", cbrtf},
                         {"erff", erff},
                         {"powf", [](float x) { return powf(x, 1.7F); }}},
                        small_sample_count, hashes);
  std::fesetenv(&environment);
  // OpenBLAS also selects its kernels for the CPU, and they sum in different orders.
  if (void* function = dlsym(RTLD_DEFAULT, "openblas_get_corename")) {
    const char* name = reinterpret_cast<const char* (*)()>(function)();
    hashes[{ComponentKind::math_function, "the OpenBLAS kernels (set OPENBLAS_CORETYPE)"}] =
        XXH3_64bits(name, std::strlen(name));
  }
  return hashes;
}

bool is_math_portable() {
#ifdef CPU_FEATURE_ACTIVE
  return !(CPU_FEATURE_ACTIVE(FMA) && CPU_FEATURE_ACTIVE(AVX2)) && !CPU_FEATURE_ACTIVE(FMA4);
#else
  return false;
#endif
}

}  // namespace reprise
