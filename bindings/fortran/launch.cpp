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

#ifdef REPRISE_GFORTRAN_VERSION

/// The arguments of a call, as gfortran passes them.
struct GfortranLaunch {
  const reprise_task_type* task_type;
  const GfortranDescriptor* accesses;
  std::array<const GfortranDescriptor*, ScalarArguments::capacity> arguments;
  reprise_future* result;
  const void* return_address;
};

REPRISE_INLINE bool is_contiguous(const GfortranDescriptor* accesses) {
  return accesses != nullptr && accesses->address != nullptr && accesses->dimensions[0].stride == 1;
}

REPRISE_INLINE std::span<const reprise_access> get_accesses(const GfortranDescriptor& accesses) {
  const GfortranDescriptor::Dimension& dimension = accesses.dimensions[0];
  return {static_cast<const reprise_access*>(accesses.address),
          static_cast<std::size_t>(std::max<std::ptrdiff_t>(0, dimension.upper_bound - dimension.lower_bound + 1))};
}

/// Issues a single launch without converting its descriptors. Returns false, with no effect, unless each argument is a
/// number or a future.
[[gnu::noinline, gnu::flatten]] bool try_scalar_launch(const GfortranLaunch& launch) try {
  BindingState& state = get_binding_state();
  const std::span accesses = get_accesses(*launch.accesses);
  ScalarArguments::Storage storage;
  ScalarArguments arguments(storage);
  const auto visit = [&](const GfortranDescriptor& value) {
    return arguments.add_scalar(state.futures, GfortranArguments::get_scalar_type(value), value.address);
  };
  const auto& list = launch.arguments;
  if (!is_scalar_launch_valid(launch.task_type, accesses.size(), launch.result) ||
      !visit_arguments(visit, list[0], list[1], list[2], list[3], list[4], list[5], list[6], list[7]))
    return false;
  issue_scalar_launch(state, launch.task_type, accesses, arguments, launch.result,
                      state.call_sites.get_call_site(launch.return_address));
  return true;
} catch (...) {
  report_current_error("reprise_launch");
}

/// `general` lacks `output_path` and `default_result`.
[[gnu::noinline]] void convert_launch(const GfortranLaunch& launch, GeneralOptions general, const char* output_path,
                                      const GfortranDescriptor* default_result,
                                      const GfortranArguments::Lengths& lengths) {
  GfortranArguments converter;
  GfortranArguments::Values values{};
  report_errors("reprise_launch", [&] {
    for (std::size_t index = 0; index < launch.arguments.size(); ++index)
      values[index] = converter.convert_value(launch.arguments[index]);
    values[GfortranArguments::path_index] = converter.convert_path(output_path);
    values.back() = converter.convert_value(default_result);
    converter.assign_text_lengths(values, lengths);
  });
  general.output_path = values[GfortranArguments::path_index];
  general.default_result = values.back();
  issue_launch(launch.task_type, converter.convert_accesses(launch.accesses),
               std::span(values).first<ArgumentList::extent>(), launch.result, general, launch.return_address);
}

#endif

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
  bool is_single = point_count == nullptr && placement == nullptr && output_path == nullptr && predicate == nullptr &&
                   threshold == nullptr && default_result == nullptr && is_contiguous(accesses);
  if (is_single) [[likely]] {
    std::uint64_t hash = 0;
    bool has_int32 = false;
    const auto visit = [&](const GfortranDescriptor& value) {
      const reprise_type type = GfortranArguments::get_number_type(value);
      has_int32 |= type == REPRISE_INT32;
      return add_number(type, value.address, hash, [](auto...) {});
    };
    const bool has_only_numbers =
        visit_arguments(visit, argument1, argument2, argument3, argument4, argument5, argument6, argument7, argument8);
    if (has_int32 || !has_only_numbers) {
      va_start(hidden_arguments, default_result);
      is_single = !GfortranArguments::may_have_text(hidden_arguments);
      va_end(hidden_arguments);
    }
    if (is_single && has_only_numbers && result == nullptr && *task_type != nullptr &&
        match_remote_launch(*reinterpret_cast<const TaskType*>(*task_type), convert_accesses(get_accesses(*accesses)),
                            hash)) [[likely]]
      return;
  }
  const GfortranLaunch launch{*task_type,
                              accesses,
                              {argument1, argument2, argument3, argument4, argument5, argument6, argument7, argument8},
                              result,
                              __builtin_return_address(0)};
  if (is_single && try_scalar_launch(launch)) [[likely]]
    return;
  va_start(hidden_arguments, default_result);
  const GfortranArguments::Lengths lengths = GfortranArguments::read_lengths(hidden_arguments);
  va_end(hidden_arguments);
  convert_launch(launch, {point_count, placement, nullptr, predicate, threshold, nullptr}, output_path, default_result,
                 lengths);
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
