// Types of task parameters. Element `i` of a view is the field element named by index `i` of the subset.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "reprise/data.hpp"
#include "reprise/error.hpp"
#include "reprise/grid.hpp"
#include "reprise/min_max.hpp"

namespace reprise {
namespace detail {

/// Whether a sum that T cannot represent is an error. A sum of 64-bit unsigned integers is modular, as checksums need.
template <class T>
inline constexpr bool is_sum_checked = std::is_integral_v<T> &&
                                       (std::is_signed_v<T> || sizeof(T) < sizeof(std::uint64_t));

template <class T>
[[noreturn, gnu::cold]] void throw_sum_overflow(T element, T operand) {
  throw Error("a sum reduction overflows: " + std::to_string(element) + " + " + std::to_string(operand) +
              " is out of range for the " + std::to_string(8 * sizeof(T)) +
              "-bit integers of its field; use a wider type");
}

template <class T>
T add_to_element(T element, T operand) {
  if constexpr (is_sum_checked<T>) {
    T total = 0;
    if (__builtin_add_overflow(element, operand, &total)) throw_sum_overflow(element, operand);
    return total;
  } else {
    return element + operand;
  }
}

}  // namespace detail

template <class T>
struct Read : std::span<const T> {
  using std::span<const T>::span;
};

/// Elements that the task does not assign keep their values.
template <class T>
struct Write : std::span<T> {
  using std::span<T>::span;
};

template <class T>
struct ReadWrite : std::span<T> {
  using std::span<T>::span;
};

/// The task assigns every element, and reads none before it has assigned it. That does not include ghost cells.
template <class T>
struct WriteDiscard : std::span<T> {
  using std::span<T>::span;
};

/// Accumulates into a private buffer, which is folded into the field in program order.
template <class T, Reduction Operator>
class Reduce {
 public:
  static_assert(std::is_arithmetic_v<T> && scalar_type_of<T> != ScalarType::none,
                "a reduction needs float, double, or a 32-bit or 64-bit integer");
  Reduce(T* data, std::size_t size) : buffer_(data, size) {}
  [[nodiscard]] std::size_t size() const { return buffer_.size(); }
  void accumulate(std::size_t index, T value) const {
    T& element = buffer_[index];
    if constexpr (Operator == Reduction::sum) element = detail::add_to_element(element, value);
    if constexpr (Operator == Reduction::min) element = minimum(element, value);
    if constexpr (Operator == Reduction::max) element = maximum(element, value);
  }

 private:
  std::span<T> buffer_;
};

template <class T>
using Sum = Reduce<T, Reduction::sum>;
template <class T>
using Min = Reduce<T, Reduction::min>;
template <class T>
using Max = Reduce<T, Reduction::max>;

/// Receives the task's point in an index launch (0 in a single launch). Pass `reprise::point_index`.
struct PointIndex {
  std::size_t value = 0;
};
inline constexpr PointIndex point_index{};

/// Declares that calls of the task on consecutive strips of its tile, in ascending order, give the result of one call.
/// Each view of a grid then looks like a tile that owns only the rows of the strip. The task assigns no other row, and
/// reads its padded tiles within RowRadius{Before, After}. Pass `reprise::splittable`.
template <std::uint32_t Before = 0, std::uint32_t After = Before>
struct Splittable : Strip {};
inline constexpr struct SplittableTag {
} splittable{};

/// Declares the one file that a task writes. Pass its final path as a string. The task creates `staging_path`, and the
/// runtime publishes that file atomically. In an index launch, `{}` in the final path stands for the point.
struct OutputFile {
  const char* staging_path = nullptr;
};

/// `size` elements at `data`.
struct DynamicView {
  void* data = nullptr;
  std::size_t size = 0;
};

struct AccessType {
  ElementType element;
  Privilege privilege = Privilege::read;
  const ViewShape* shape = nullptr;  ///< Set for a padded tile or an interior.
};

namespace detail {
struct LaunchRecord;
}

/// What a task of `Runtime::launch_dynamic` receives.
struct TaskContext {
  std::span<const DynamicView> views;        ///< One for each access, in launch order.
  const AccessType* access_types = nullptr;  ///< One for each view.
  const detail::LaunchRecord* record = nullptr;
  std::size_t point = 0;
  const char* staging_path = nullptr;  ///< Set if the launch declares an output file.
  std::string* result = nullptr;
  void* user_data = nullptr;
  Strip strip{};  ///< The rows, ghost rows included, that this call of a splittable task may assign.

  [[nodiscard]] std::span<const std::byte> get_arguments() const;
  /// If the launch has a DynamicLaunch::closure, the arguments end with its address.
  [[nodiscard]] const void* get_closure() const;
  [[nodiscard]] std::size_t get_future_count() const;
  [[nodiscard]] std::span<const std::byte> get_future_value(std::size_t index) const;
  void set_result(std::span<const std::byte> bytes) const;
};

/// Describes a task function. `Runtime::define_task` creates one at run time.
struct TaskType {
  std::string_view name;
  std::uint64_t name_hash = 0;
  void (*invoke)(const TaskContext&) = nullptr;
  void* user_data = nullptr;
  bool has_result = false;
  ElementType result_type;                     ///< Size 0 for a result of variable length.
  bool is_internal = false;                    ///< Issued by the runtime itself, and left out of the task counts.
  const ElementType* element_types = nullptr;  ///< One for each access, if the signature fixes them.
  std::uint64_t grid_access_mask = 0;          ///< With `element_types`: bit `i` is set if access `i` is a GridView.
  std::uint8_t first_point = 0;       ///< The number that messages give to the first point: 1 for a Fortran task.
  std::optional<RowRadius> radius{};  ///< Set if the task is splittable.
};

}  // namespace reprise
