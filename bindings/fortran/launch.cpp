// reprise_launch of the Fortran module. An absent argument is a null pointer.
#include "c/launch.hpp"

#include "fortran/descriptor.hpp"

using namespace reprise;
using namespace reprise::bindings;

namespace {

/// The arguments that only the general launch path accepts.
struct GeneralOptions {
  const int* point_count;
  const std::array<int, 2>* placement;
  Descriptor output_path;
  const reprise_future* predicate;
  const double* threshold;
  Descriptor default_result;

  bool operator==(const GeneralOptions&) const = default;
};

/// gfortran does not copy a component of a whole array for a CONTIGUOUS argument. It passes the stride of the
/// structures and the address of their first component, from which the actual component cannot be found.
void check_packed(std::string_view name, Descriptor array) {
  if (array == nullptr || array->base_addr == nullptr || array->rank == 0 || array->dim[0].extent == 0) return;
  if (array->dim[0].sm == static_cast<CFI_index_t>(array->elem_len)) return;
  throw UsageError(std::string(name) +
                   " is a part of each element of an array, which gfortran passes incorrectly: pass a copy, such as "
                   "[cells%level] in place of cells%level");
}

[[gnu::noinline]] void convert_general_launch(BindingState& state, const reprise_task_type* task_type,
                                              Descriptor accesses, std::span<const Descriptor> descriptors,
                                              reprise_future* result, const GeneralOptions& general, CallSite site) {
  const auto [point_count, placement, output_path, predicate, threshold, default_result] = general;
  check_packed("accesses", accesses);
  check_packed("default_result", default_result);
  for (Descriptor descriptor : descriptors) check_packed("an argument", descriptor);
  ArrayPacker packer;
  const std::vector<reprise_value> arguments = packer.pack_arguments(descriptors);
  reprise_launch_options options{};
  options.task_type = task_type;
  options.arguments = arguments.data();
  options.argument_count = arguments.size();
  options.result = result;
  if (accesses != nullptr) {
    const std::span<const std::byte> bytes = packer.pack_bytes(*accesses);
    options.accesses = reinterpret_cast<const reprise_access*>(bytes.data());
    options.access_count = bytes.size() / sizeof(reprise_access);
  }
  std::size_t points = 0;
  if (point_count != nullptr) {
    points = check_minimum("point_count", *point_count, 0);
    options.point_count = &points;
  }
  reprise_placement tile{};
  if (placement != nullptr) {
    tile.tile = check_minimum("placement%tile", (*placement)[0], 1) - 1;
    tile.tile_count = check_minimum("placement%tile_count", (*placement)[1], (*placement)[0]);
    options.placement = &tile;
  }
  reprise_predicate condition{};
  if (predicate != nullptr) {
    condition = {*predicate, threshold != nullptr ? *threshold : 0,
                 default_result != nullptr ? packer.pack_value(*default_result) : reprise_value{}};
    options.predicate = &condition;
  } else if (threshold != nullptr || default_result != nullptr) {
    throw UsageError("threshold and default_result require the argument predicate");
  }
  issue_general_launch(state, options,
                       output_path == nullptr ? std::nullopt : std::optional(get_trimmed_text(*output_path)), site);
}

REPRISE_INLINE bool is_single_launch(Descriptor accesses, const GeneralOptions& general) {
  return general == GeneralOptions{} && accesses != nullptr && accesses->base_addr != nullptr &&
         accesses->dim[0].sm == sizeof(reprise_access);
}

REPRISE_INLINE std::span<const reprise_access> get_accesses(Descriptor accesses) {
  return {static_cast<const reprise_access*>(accesses->base_addr), static_cast<std::size_t>(accesses->dim[0].extent)};
}

/// Calls `add(type, data)` for each argument. Returns false as soon as that does, or if an argument follows an absent
/// one.
template <class Add, class... Rest>
REPRISE_INLINE bool add_scalars(const Add& add, Descriptor first, const Rest&... rest) {
  if (first == nullptr) return ((rest == nullptr) && ...);
  if (!add(get_scalar_type(*first), first->base_addr)) return false;
  if constexpr (sizeof...(Rest) > 0) return add_scalars(add, rest...);
  return true;
}

using ArgumentList = std::array<Descriptor, ScalarArguments::capacity>;

[[gnu::noinline]] void issue_launch(const reprise_task_type* task_type, Descriptor accesses,
                                    const ArgumentList& descriptors, reprise_future* result,
                                    const GeneralOptions& general, const void* return_address) {
  try {
    BindingState& state = get_binding_state();
    const CallSite site = state.call_sites.get_call_site(return_address);
    ScalarArguments::Storage storage;
    ScalarArguments arguments(storage);
    const auto add = [&](reprise_type type, const void* data) {
      return arguments.add_scalar(state.futures, type, data);
    };
    const bool is_scalar = is_single_launch(accesses, general) &&
                           is_scalar_launch_valid(task_type, accesses->dim[0].extent, result) &&
                           std::apply([&](const auto&... list) { return add_scalars(add, list...); }, descriptors);
    if (is_scalar) [[likely]]
      return issue_scalar_launch(state, task_type, get_accesses(accesses), arguments, result, site);
    convert_general_launch(state, task_type, accesses, descriptors, result, general, site);
  } catch (...) {
    report_current_error("reprise_launch");
  }
}

}  // namespace

extern "C" [[gnu::flatten]] void reprise_fortran_launch(
    const reprise_task_type* const* task_type, Descriptor accesses, Descriptor argument1, Descriptor argument2,
    Descriptor argument3, Descriptor argument4, Descriptor argument5, Descriptor argument6, Descriptor argument7,
    Descriptor argument8, reprise_future* result, const int* point_count, const std::array<int, 2>* placement,
    Descriptor output_path, const reprise_future* predicate, const double* threshold, Descriptor default_result) {
  const GeneralOptions general{point_count, placement, output_path, predicate, threshold, default_result};
  const auto hash_arguments = [&](const auto& add) {
    return add_scalars(add, argument1, argument2, argument3, argument4, argument5, argument6, argument7, argument8);
  };
  if (is_single_launch(accesses, general) && result == nullptr &&
      skip_remote_launch(*task_type, get_accesses(accesses), hash_arguments))
    return;
  issue_launch(*task_type, accesses,
               {argument1, argument2, argument3, argument4, argument5, argument6, argument7, argument8}, result,
               GeneralOptions(general), __builtin_return_address(0));
}
