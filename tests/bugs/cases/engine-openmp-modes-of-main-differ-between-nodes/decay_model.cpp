// Computes coefficients with OpenMP in main, before and after it flushes subnormal numbers to zero.
#include <xmmintrin.h>

#include <cstdio>
#include <reprise/reprise.hpp>
#include <span>
#include <vector>

namespace {

void scale_values(std::vector<double>& values, double factor) {
#pragma omp parallel for schedule(static)
  for (double& value : values) value *= factor;
}

void add_coefficients(reprise::ReadWrite<double> tracer, std::span<const double> coefficients) {
  tracer[0] += 1;
  for (const double coefficient : coefficients) tracer[0] += coefficient;
}

}  // namespace

int main() {
  std::vector<double> coefficients(16, 1);
  scale_values(coefficients, 1e-300);
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(1, 1);
  const auto tracer = runtime.create_field<double>("tracer", tiles);
  _MM_SET_FLUSH_ZERO_MODE(_MM_FLUSH_ZERO_ON);
  for (int step = 0; step < 2; ++step) {
    runtime.launch<add_coefficients>(tracer[tiles[0]], coefficients);
    std::printf("tracer %g\n", runtime.read(tracer[tiles[0]])[0]);
    scale_values(coefficients, 1e-10);
  }
}
