// reprise_launch of the Fortran module. An absent argument is a null pointer.
#include "c/launch.hpp"

#include "fortran/descriptor.hpp"
#ifdef REPRISE_GFORTRAN_VERSION
#include "fortran/gfortran_arguments.hpp"
#endif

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

[[gnu::noinline]] void convert_general_launch(BindingState& state, const reprise_task_type* task_type,
                                              Descriptor accesses, std::span<const Descriptor> descriptors,
                                              reprise_future* result, const GeneralOptions& general, CallSite site) {
  const auto [point_count, placement, output_path, predicate, threshold, default_result] = general;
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

/// Calls `visit` for each argument. Returns false as soon as that does, or if an argument follows an absent one.
template <class Visitor, class First, class... Rest>
REPRISE_INLINE bool visit_arguments(const Visitor& visit, const First* first, const Rest*... rest) {
  if (first == nullptr) return ((rest == nullptr) && ...);
  if (!visit(*first)) return false;
  if constexpr (sizeof...(Rest) > 0) return visit_arguments(visit, rest...);
  return true;
}

using ArgumentList = std::span<const Descriptor, ScalarArguments::capacity>;

/// Calls `add(type, data)` for each argument, as visit_arguments does.
template <class Add>
REPRISE_INLINE bool add_scalar_list(const Add& add, ArgumentList list) {
  const auto visit = [&](const CFI_cdesc_t& value) { return add(get_scalar_type(value), value.base_addr); };
  return visit_arguments(visit, list[0], list[1], list[2], list[3], list[4], list[5], list[6], list[7]);
}

[[gnu::noinline]] void issue_launch(const reprise_task_type* task_type, Descriptor accesses, ArgumentList descriptors,
                                    reprise_future* result, const GeneralOptions& general, const void* return_address) {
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
                           add_scalar_list(add, descriptors);
    if (is_scalar) [[likely]]
      return issue_scalar_launch(state, task_type, get_accesses(accesses), arguments, result, site);
    convert_general_launch(state, task_type, accesses, descriptors, result, general, site);
  } catch (...) {
    report_current_error("reprise_launch");
  }
}

}  // namespace

#ifdef REPRISE_GFORTRAN_VERSION

// NOLINTNEXTLINE(*-identifier-naming,*-reserved-identifier,cert-dcl50-cpp)
extern "C" [[gnu::flatten]] void __reprise_MOD_reprise_launch(
    const reprise_task_type* const* task_type, const GfortranDescriptor* accesses, const GfortranDescriptor* argument1,
    const GfortranDescriptor* argument2, const GfortranDescriptor* argument3, const GfortranDescriptor* argument4,
    const GfortranDescriptor* argument5, const GfortranDescriptor* argument6, const GfortranDescriptor* argument7,
    const GfortranDescriptor* argument8, reprise_future* result, const int* point_count,
    const std::array<int, 2>* placement, const char* output_path, const reprise_future* predicate,
    const double* threshold, const GfortranDescriptor* default_result, ...) {
  std::va_list hidden_arguments;
  if (result == nullptr && point_count == nullptr && placement == nullptr && output_path == nullptr &&
      predicate == nullptr && threshold == nullptr && default_result == nullptr && accesses != nullptr &&
      accesses->address != nullptr && accesses->dimensions[0].stride == 1) [[likely]] {
    const auto hash_arguments = [&](const auto& add) {
      bool has_int32 = false;
      const auto visit = [&](const GfortranDescriptor& value) {
        const reprise_type type = GfortranArguments::get_number_type(value);
        has_int32 |= type == REPRISE_INT32;
        return add(type, value.address);
      };
      return visit_arguments(visit, argument1, argument2, argument3, argument4, argument5, argument6, argument7,
                             argument8) &&
             !(has_int32 && GfortranArguments::may_have_wide_text(hidden_arguments));
    };
    const GfortranDescriptor::Dimension& dimension = accesses->dimensions[0];
    const std::span access_list(static_cast<const reprise_access*>(accesses->address),
                                std::max<std::ptrdiff_t>(0, dimension.upper_bound - dimension.lower_bound + 1));
    va_start(hidden_arguments, default_result);
    const bool is_skipped = skip_remote_launch(*task_type, access_list, hash_arguments);
    va_end(hidden_arguments);
    if (is_skipped) [[likely]]
      return;
  }
  GfortranArguments converter;
  va_start(hidden_arguments, default_result);
  const GfortranArguments::Values values = report_errors("reprise_launch", [&] {
    GfortranArguments::Values converted{converter.convert_value(argument1),  converter.convert_value(argument2),
                                        converter.convert_value(argument3),  converter.convert_value(argument4),
                                        converter.convert_value(argument5),  converter.convert_value(argument6),
                                        converter.convert_value(argument7),  converter.convert_value(argument8),
                                        converter.convert_path(output_path), converter.convert_value(default_result)};
    converter.assign_text_lengths(converted, hidden_arguments);
    return converted;
  });
  va_end(hidden_arguments);
  issue_launch(*task_type, converter.convert_accesses(accesses), std::span(values).first<ArgumentList::extent>(),
               result,
               {point_count, placement, values[GfortranArguments::path_index], predicate, threshold, values.back()},
               __builtin_return_address(0));
}

#else

extern "C" [[gnu::flatten]] void reprise_fortran_launch(
    const reprise_task_type* const* task_type, Descriptor accesses, Descriptor argument1, Descriptor argument2,
    Descriptor argument3, Descriptor argument4, Descriptor argument5, Descriptor argument6, Descriptor argument7,
    Descriptor argument8, reprise_future* result, const int* point_count, const std::array<int, 2>* placement,
    Descriptor output_path, const reprise_future* predicate, const double* threshold, Descriptor default_result) {
  const std::array arguments{argument1, argument2, argument3, argument4, argument5, argument6, argument7, argument8};
  const GeneralOptions general{point_count, placement, output_path, predicate, threshold, default_result};
  const auto hash_arguments = [&](const auto& add) { return add_scalar_list(add, arguments); };
  if (is_single_launch(accesses, general) && result == nullptr &&
      skip_remote_launch(*task_type, get_accesses(accesses), hash_arguments))
    return;
  issue_launch(*task_type, accesses, arguments, result, GeneralOptions(general), __builtin_return_address(0));
}

#endif
