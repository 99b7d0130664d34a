#include "execution/predicate.hpp"

#include <cmath>

#include "data/float_environment.hpp"
#include "stream/future_state.hpp"

namespace reprise {
namespace {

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
      return load(std::int64_t{});
    case ScalarType::uint32:
      return load(std::uint32_t{});
    case ScalarType::uint64:
      return load(std::uint64_t{});
    default:
      break;
  }
  return value.find_first_not_of('\0') == std::string::npos ? 0 : 1;
}

}  // namespace

bool skip_predicated_task(const TaskType& task, const TaskContext& context) {
  const detail::PredicateRecord& predicate = reinterpret_cast<const detail::PredicateRecord*>(context.record)[-1];
  const FutureState& future = get_state(context.record->get_futures().back());
  apply_float_environment(context.record->float_environment);  // It decides whether a subnormal value is zero.
  // Unlike <=, std::islessequal raises no floating-point exception for a NaN.
  if (!std::islessequal(std::fabs(load_first_scalar(future.type.scalar, future.value)), predicate.threshold))
    return false;
  if (task.has_result) {
    context.set_result(predicate.get_default_result());
    if (predicate.default_size == 0) context.result->resize(task.result_type.size);
  }
  return true;
}

}  // namespace reprise
