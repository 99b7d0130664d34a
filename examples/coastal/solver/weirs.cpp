#include "solver/weirs.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

namespace coastal::solver {
namespace {

constexpr int bisection_count = 26;

/// The discharge over a broad-crested weir. A submerged vertical wall has no resistance.
double evaluate_weir_equation(const Structure& weir, double upper_head, double lower_head) {
  if (upper_head <= 0) return 0;
  const double critical_depth = 2 * upper_head / 3;
  if (lower_head < critical_depth)
    return weir.width * weir.supercritical_coefficient * critical_depth * std::sqrt(gravity * critical_depth);
  if (weir.kind == StructureKind::vertical_wall) return std::numeric_limits<double>::infinity();
  return weir.width * weir.subcritical_coefficient * lower_head *
         std::sqrt(2 * gravity * std::max(upper_head - lower_head, 0.0));
}

/// The level at a face is `closed_level - impedance * (the discharge that leaves its cell)`.
struct FaceResponse {
  double closed_level = 0;
  double impedance = 0;
};

/// `get_admittance(face, depth)` is per metre of the face.
Overflow compute_overflow(const Weir& weir, const auto& get_admittance) {
  const double head = std::max(weir.inside.elevation, weir.outside.elevation) - weir.crest;
  if (head <= dry_depth) return {};
  const auto get_response = [&](const WeirFace& face) {
    const double depth = get_edge_depth(face.elevation, face.bed);
    const double admittance = get_admittance(face, std::max(depth, head));
    return FaceResponse{face.elevation + depth * face.normal_velocity / admittance, 1 / (admittance * face.length)};
  };
  FaceResponse upper = get_response(weir.inside);
  FaceResponse lower = weir.structure.has_partner() ? get_response(weir.outside) : FaceResponse{weir.crest, 0};
  const bool is_outflow = upper.closed_level > lower.closed_level;
  if (!is_outflow) std::swap(upper, lower);
  const double upper_head = upper.closed_level - weir.crest;
  const double lower_head = lower.closed_level - weir.crest;
  const double drop = upper_head - std::max(lower_head, 0.0);
  if (drop <= 0) return {};
  const double impedance = upper.impedance + lower.impedance;
  double discharge = 0;
  double increment = std::min((upper_head - lower_head) / impedance, upper_head / upper.impedance);
  for (int count = 0; count < bisection_count; ++count) {
    const double trial = discharge + (increment /= 2);
    if (trial <= evaluate_weir_equation(weir.structure, upper_head - trial * upper.impedance,
                                        lower_head + trial * lower.impedance))
      discharge = trial;
  }
  return {is_outflow ? discharge : -discharge, std::min(1.5 * discharge / drop, 1 / impedance)};
}

}  // namespace

double compute_explicit_overflow(const Weir& weir) {
  const auto get_wave_speed = [](const WeirFace& face, double depth) {
    return std::sqrt(gravity * depth) + std::abs(face.normal_velocity);
  };
  const auto get_limit = [&](const WeirFace& face) {
    return face.length * get_edge_depth(face.elevation, weir.crest) *
           (get_wave_speed(face, get_edge_depth(face.elevation, face.bed)) + face.normal_velocity) / 2;
  };
  const double discharge = compute_overflow(weir, get_wave_speed).discharge;
  return discharge == 0 ? 0 : std::clamp(discharge, -get_limit(weir.outside), get_limit(weir.inside));
}

Overflow compute_implicit_overflow(const Weir& weir, double duration) {
  return compute_overflow(weir, [&](const WeirFace& face, double depth) {
    const double centroid_distance = 2 * face.area / (3 * face.length);
    return gravity * depth * duration / centroid_distance;
  });
}

}  // namespace coastal::solver
