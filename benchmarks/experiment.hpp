#pragma once
#include <x86intrin.h>
#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <numeric>
#include <vector>
namespace reprise {
inline const unsigned experiment_bits = std::getenv("XB") ? std::atoi(std::getenv("XB")) : 0;
inline bool has_switch(unsigned bit) { return (experiment_bits & bit) != 0; }
struct ExperimentCounters {
  std::uint64_t excluded = 0, changes = 0, contended = 0, compiled = 0, total = 0;
  std::vector<std::uint32_t> cycles;
  void print() {
    std::ranges::sort(cycles);
    cycles.resize(cycles.size() * 95 / 100);
    std::fprintf(stderr, "XSTAT %lu %lu %lu %lu\n", changes, contended * 100 / (total + 1), compiled * 100 / (total + 1),
                 std::accumulate(cycles.begin(), cycles.end(), 0UL) / (cycles.size() + 1));
  }
};
inline ExperimentCounters experiment;
struct ExcludedScope {
  std::uint64_t start = has_switch(256) ? __rdtsc() : 0;
  ~ExcludedScope() { if (start) experiment.excluded += __rdtsc() - start; }
};
}
