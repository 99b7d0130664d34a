#pragma once

#include <cstdint>
#include <vector>

#include "c/values.hpp"
#include "reprise/future.hpp"

namespace reprise::bindings {

/// Tells a future from any other derived type in a Fortran argument list. Equal to the constant in reprise.f90.
inline constexpr std::uint64_t future_type_tag = 0x5245505246555452;

struct TypedFuture {
  DynamicFuture future;
  ElementType type;  ///< Of one value; size 0 for a variable length.
};

/// Owns the references behind C and Fortran future handles. Those languages copy a handle without telling anyone, so a
/// handle has a generation, and the use of a stale copy is an error.
class FutureTable {
 public:
  [[nodiscard]] const TypedFuture& get_future(reprise_future handle) const {
    if (!is_live(handle))
      throw UsageError(handle.generation == 0 ? "the future is empty"
                                              : "the future was destroyed or replaced through another variable; use "
                                                "reprise_copy_future, not assignment, to keep a future");
    return slots_[handle.slot].value;
  }

  /// Destroys the future that `handle` refers to, if any, and makes it refer to `value`.
  void store_future(TypedFuture value, reprise_future& handle) {
    destroy_future(handle);
    if (value.future.is_empty()) return;
    if (free_slots_.empty()) {
      free_slots_.push_back(static_cast<std::uint32_t>(slots_.size()));
      slots_.emplace_back();
    }
    Slot& slot = slots_[free_slots_.back()];
    slot.value = std::move(value);
    handle = {free_slots_.back(), slot.generation, future_type_tag};
    free_slots_.pop_back();
  }

  void destroy_future(reprise_future& handle) {
    if (is_live(handle)) {
      Slot& slot = slots_[handle.slot];
      slot.value.future.reset();
      if (++slot.generation != 0) free_slots_.push_back(handle.slot);
    }
    handle = {0, 0, future_type_tag};
  }

 private:
  struct Slot {
    TypedFuture value;
    std::uint32_t generation = 1;
  };

  [[nodiscard]] bool is_live(reprise_future handle) const {
    return handle.type_tag == future_type_tag && handle.generation != 0 && handle.slot < slots_.size() &&
           slots_[handle.slot].generation == handle.generation;
  }

  std::vector<Slot> slots_;
  std::vector<std::uint32_t> free_slots_;
};

}  // namespace reprise::bindings
