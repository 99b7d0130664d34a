#pragma once

#include <cmath>
#include <cstdint>
#include <random>

#include "platform/clock.hpp"

namespace reprise::simulation {

class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  /// Uniform in [0, bound).
  std::uint64_t draw_integer(std::uint64_t bound) { return engine_() % bound; }
  bool draw_chance(double probability) { return draw_fraction() < probability; }
  /// Log-uniform, so that both short and long values are common. `minimum` must be positive.
  Duration draw_duration(Duration minimum, Duration maximum) {
    const double ratio = static_cast<double>(maximum.count()) / static_cast<double>(minimum.count());
    return std::chrono::duration_cast<Duration>(minimum * std::pow(ratio, draw_fraction()));
  }

 private:
  double draw_fraction() { return std::generate_canonical<double, 53>(engine_); }

  std::mt19937_64 engine_;
};

}  // namespace reprise::simulation
