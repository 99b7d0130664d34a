#include "execution/predicate.hpp"

#include <array>
#include <bit>
#include <cmath>
#include <limits>
#include <utility>

#include "data/float_environment.hpp"
#include "stream/future_state.hpp"

namespace reprise {
namespace {

double get_float16_magnitude(std::uint16_t bits) {
  const int exponent = (bits >> 10) & 0x1f;
  const int fraction = bits & 0x3ff;
  if (exponent == 0x1f) return fraction == 0 ? INFINITY : NAN;
  return exponent == 0 ? std::ldexp(fraction, -24) : std::ldexp(fraction + 0x400, exponent - 25);
}

template <class T>
double load_complex_magnitude(const std::string& value) {
  const auto [real, imaginary] = detail::load_value<std::array<T, 2>>(value.data());
  return std::hypot(double{real}, double{imaginary});
}

/// Rounds up, so that the comparison with a threshold is exact.
template <class T>
double load_magnitude(const std::string& value) {
  const T integer = detail::load_value<T>(value.data());
  const auto bits = static_cast<std::uint64_t>(integer);
  const std::uint64_t magnitude = std::cmp_less(integer, 0) ? 0 - bits : bits;
  const int shift = std::max(0, static_cast<int>(std::bit_width(magnitude)) - std::numeric_limits<double>::digits);
  const std::uint64_t significand = magnitude >> shift;
  return std::ldexp(static_cast<double>(significand + (significand << shift != magnitude ? 1 : 0)), shift);
}

/// The sign of the result is unspecified.
double load_first_scalar(ScalarType scalar, const std::string& value) {
  const auto load = [&]<class T>(T) { return static_cast<double>(detail::load_value<T>(value.data())); };
  switch (scalar) {
    case ScalarType::float32:
      return load(float{});
    case ScalarType::float64:
      return load(double{});
    case ScalarType::int32:
      return load(std::int32_t{});
    case ScalarType::int64:
      return load_magnitude<std::int64_t>(value);
    case ScalarType::uint32:
      return load(std::uint32_t{});
    case ScalarType::uint64:
      return load_magnitude<std::uint64_t>(value);
    case ScalarType::int8:
      return load(std::int8_t{});
    case ScalarType::boolean:
    case ScalarType::uint8:
      return load(std::uint8_t{});
    case ScalarType::int16:
      return load(std::int16_t{});
    case ScalarType::uint16:
      return load(std::uint16_t{});
    case ScalarType::float16:
      return get_float16_magnitude(detail::load_value<std::uint16_t>(value.data()));
    case ScalarType::complex64:
      return load_complex_magnitude<float>(value);
    case ScalarType::complex128:
      return load_complex_magnitude<double>(value);
    case ScalarType::none:
      break;
  }
  return value.find_first_not_of('\0') == std::string::npos ? 0 : 1;
}

}  // namespace

bool skip_predicated_task(const TaskType& task, const TaskContext& context) {
  const detail::PredicateRecord& predicate = reinterpret_cast<const detail::PredicateRecord*>(context.record)[-1];
  const FutureState& future = get_state(context.record->get_futures().back());
  future.check_overflow();
  apply_float_environment(context.record->float_environment);  // It decides whether a subnormal value is zero.
  // Unlike <=, std::islessequal raises no floating-point exception for a NaN.
  if (!std::islessequal(std::fabs(load_first_scalar(future.type.stored_scalar, future.value)), predicate.threshold))
    return false;
  if (task.has_result) {
    context.set_result(predicate.get_default_result());
    if (predicate.default_size == 0) context.result->resize(task.result_type.size);
  }
  return true;
}

}  // namespace reprise
