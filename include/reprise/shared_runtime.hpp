// For C++ code in a program that also has C or Fortran libraries.
#pragma once

#include "reprise/reprise.h"
#include "reprise/reprise.hpp"

namespace reprise {

/// The runtime to which C and Fortran code issues its tasks. A C++ main program creates it in place of a Runtime;
/// otherwise reprise_initialize() does. If the program calls exit() or STOP, it finishes the issued tasks first.
class SharedRuntime : public Runtime {
 public:
  SharedRuntime();
  ~SharedRuntime();
  SharedRuntime(const SharedRuntime&) = delete;
  SharedRuntime& operator=(const SharedRuntime&) = delete;

  static bool has_instance();
  /// Throws Error if there is none.
  static SharedRuntime& get_instance();
};

template <class T>
reprise_field export_field(Field<T> field) {
  return {field.handle.slot, field.handle.generation};
}
/// Throws Error unless the elements of `field` have the layout `type`.
Handle import_dynamic_field(reprise_field field, ElementType type, CallSite site);
template <class T>
Field<T> import_field(reprise_field field, CallSite site = CallSite::get_current()) {
  return {import_dynamic_field(field, element_type_of<T>, site)};
}

inline reprise_subset export_subset(Subset subset) { return {subset.handle.slot, subset.handle.generation}; }
inline reprise_subset export_subset(SubsetList list) { return export_subset(Subset{list.handle}); }
/// Also for a subset list that an index launch takes.
inline Subset import_subset(reprise_subset subset) { return {{subset.slot, subset.generation}}; }

/// Exporting a partition again returns the same pointer.
const reprise_partition* export_partition(const Partition& partition);
const Partition& import_partition(const reprise_partition* partition);

/// The layout of a task result of type `T`: size 0 for a vector.
template <class T>
inline constexpr ElementType result_type_of = element_type_of<T>;
template <class T>
inline constexpr ElementType result_type_of<std::vector<T>>{0, scalar_type_of<T>};

void export_dynamic_future(DynamicFuture future, ElementType type, reprise_future* result);
/// Stores a new reference in `*result`, which reprise_destroy_future() destroys.
template <class T>
void export_future(const Future<T>& future, reprise_future* result) {
  export_dynamic_future(future, result_type_of<T>, result);
}
/// Throws Error unless the value of `future` has the layout `type`.
DynamicFuture import_dynamic_future(reprise_future future, ElementType type);
template <class T>
Future<T> import_future(reprise_future future) {
  return Future<T>(import_dynamic_future(future, result_type_of<T>));
}

}  // namespace reprise
