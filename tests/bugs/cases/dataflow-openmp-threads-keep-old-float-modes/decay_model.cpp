// Decays a tracer with OpenMP. After the spin-up, the program flushes subnormal numbers to zero.
#include <xmmintrin.h>

#include <algorithm>
#include <cstdio>
#include <reprise/reprise.hpp>
#include <vector>

namespace {

constexpr std::size_t cell_count = 16;

void scale_tracer(reprise::ReadWrite<double> tracer, double factor) {
#pragma omp parallel for schedule(static)
  for (std::size_t cell = 0; cell < tracer.size(); ++cell) tracer[cell] *= factor;
}

}  // namespace

int main() {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(cell_count, 1);
  const auto tracer = runtime.create_field<double>("tracer", tiles);
  runtime.write(tracer[tiles[0]], std::vector<double>(cell_count, 1));
  runtime.launch<scale_tracer>(tracer[tiles[0]], 1e-300);
  _MM_SET_FLUSH_ZERO_MODE(_MM_FLUSH_ZERO_ON);
  runtime.launch<scale_tracer>(tracer[tiles[0]], 1e-10);
  const std::vector<double> values = runtime.read(tracer[tiles[0]]);
  std::printf("%td of %zu cells are zero\n", std::ranges::count(values, 0.0), cell_count);
}
