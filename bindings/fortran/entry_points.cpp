// The procedures of interfaces.inc that convert descriptors or 1-based indices before they call the C API.
#include <fmt/format.h>

#include <limits>

#include "c/launch.hpp"
#include "fortran/descriptor.hpp"

using namespace reprise;
using namespace reprise::bindings;

namespace {

using Descriptor = const CFI_cdesc_t*;

std::size_t check_minimum(std::string_view name, int value, int minimum) {
  if (value < minimum) throw UsageError(fmt::format("{} is {}, but must be at least {}", name, value, minimum));
  return value;
}

/// Subtracts `minimum` from each value.
std::vector<std::size_t> convert_array(std::string_view name, std::span<const int> values, int minimum) {
  std::vector<std::size_t> converted;
  for (const int value : values) {
    if (value < minimum) check_minimum(fmt::format("{}({})", name, converted.size() + 1), value, minimum);
    converted.push_back(value - minimum);
  }
  return converted;
}

/// Calls `function(value)` with the elements of `array`.
template <class Function>
void pass_input(std::string_view operation, Descriptor array, const Function& function) {
  report_errors(operation, [&] { function(ArrayPacker().pack_value(*array)); });
}

template <class Function>
void pass_output(std::string_view operation, Descriptor array, const Function& function) {
  report_errors(operation, [&] {
    ArrayPacker packer;
    function(packer.pack_value(*array));
    packer.copy_back();
  });
}

}  // namespace

extern "C" {

const reprise_partition* reprise_fortran_create_partition(int element_count, int tile_count) {
  return report_errors("reprise_create_partition", [&] {
    return reprise_create_partition(check_minimum("element_count", element_count, 0),
                                    check_minimum("tile_count", tile_count, 1));
  });
}

const reprise_partition* reprise_fortran_create_partition_from_sizes(const int* tile_sizes, int tile_count) {
  return report_errors("reprise_create_partition", [&] {
    const std::vector<std::size_t> sizes = convert_array("tile_sizes", {tile_sizes, tile_sizes + tile_count}, 0);
    return reprise_create_partition_from_sizes(sizes.data(), sizes.size());
  });
}

void reprise_fortran_check_partition(const reprise_partition* partition) {
  report_errors("reprise_import_partition", [&] {
    const std::size_t element_count = import_partition(partition).get_element_count();
    if (element_count >= std::numeric_limits<int>::max())
      throw UsageError(fmt::format("the partition has {} elements, too many for a default integer", element_count));
  });
}

reprise_subset reprise_fortran_create_range(int first, int last) {
  return report_errors("reprise_create_range", [&] {
    const std::size_t begin = check_minimum("first", first, 1) - 1;
    return reprise_create_range(begin, check_minimum("last", last, first - 1));
  });
}

reprise_subset reprise_fortran_create_subset(const int* indices, int index_count) {
  return report_errors("reprise_create_subset", [&] {
    const std::vector<std::size_t> converted = convert_array("indices", {indices, indices + index_count}, 1);
    return reprise_create_subset(converted.data(), converted.size());
  });
}

void reprise_fortran_read_field(reprise_field field, reprise_subset subset, Descriptor values) {
  pass_output("reprise_read_field", values, [&](reprise_value value) { reprise_read_field(field, subset, value); });
}

void reprise_fortran_write_field(reprise_field field, reprise_subset subset, Descriptor values) {
  pass_input("reprise_write_field", values, [&](reprise_value value) { reprise_write_field(field, subset, value); });
}

void reprise_fortran_launch(const reprise_task_type* const* task_type, Descriptor accesses, Descriptor argument1,
                            Descriptor argument2, Descriptor argument3, Descriptor argument4, Descriptor argument5,
                            Descriptor argument6, Descriptor argument7, Descriptor argument8, reprise_future* result,
                            const int* point_count, const std::array<int, 2>* placement, Descriptor output_path) {
  try {
    BindingState& state = get_binding_state();
    ArrayPacker packer;
    std::array<reprise_value, 8> arguments;
    reprise_launch_options options{};
    options.task_type = *task_type;
    options.arguments = arguments.data();
    options.result = result;
    const auto add_argument = [&](Descriptor argument) {
      if (argument != nullptr) arguments[options.argument_count++] = packer.pack_value(*argument);
      return argument != nullptr;
    };
    if (add_argument(argument1) && add_argument(argument2) && add_argument(argument3) && add_argument(argument4) &&
        add_argument(argument5) && add_argument(argument6) && add_argument(argument7))
      add_argument(argument8);
    if (accesses != nullptr) {
      const bool is_contiguous = accesses->dim[0].sm == sizeof(reprise_access) && accesses->dim[0].extent >= 0;
      options.accesses =
          static_cast<const reprise_access*>(is_contiguous ? accesses->base_addr : packer.pack_bytes(*accesses).data());
      options.access_count = std::max<CFI_index_t>(accesses->dim[0].extent, 0);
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
    issue_task(state, options, output_path == nullptr ? std::nullopt : std::optional(get_trimmed_text(*output_path)),
               state.call_sites.get_call_site(__builtin_return_address(0)));
  } catch (...) {
    report_current_error("reprise_launch");
  }
}

void* reprise_fortran_get_view(const reprise_task* task, int index, reprise_privilege privilege, reprise_type type,
                               std::size_t* extents, int rank) {
  return report_errors("reprise_get_view", [&] {
    const DynamicView& view = get_checked_view(*task, index - 1, privilege, type);
    extents[0] = task->context->access_types[index - 1].element.size / get_scalar_size(type);
    extents[rank - 1] = rank == 1 ? extents[0] * view.size : view.size;
    // A null pointer would be a disassociated view, on which SIZE is undefined.
    return view.data == nullptr ? const_cast<reprise_task*>(task) : view.data;
  });
}

int reprise_fortran_get_view_count(const reprise_task* task) { return static_cast<int>(reprise_get_view_count(task)); }

int reprise_fortran_get_point(const reprise_task* task) { return static_cast<int>(reprise_get_point(task) + 1); }

int reprise_fortran_get_argument_length(const reprise_task* task, int index) {
  return static_cast<int>(reprise_get_argument_length(task, index - 1));
}

void reprise_fortran_get_argument(const reprise_task* task, int index, Descriptor variable) {
  pass_output("reprise_get_argument", variable,
              [&](reprise_value value) { reprise_get_argument(task, index - 1, value); });
}

void reprise_fortran_set_result(const reprise_task* task, Descriptor values) {
  pass_input("reprise_set_result", values, [&](reprise_value value) { reprise_set_result(task, value); });
}

void reprise_fortran_wait(const reprise_future* future, Descriptor variable) {
  pass_output("reprise_wait", variable, [&](reprise_value value) { reprise_wait(*future, value); });
}

void reprise_fortran_register_loop_state(Descriptor variable1, Descriptor variable2, Descriptor variable3,
                                         Descriptor variable4, Descriptor variable5, Descriptor variable6,
                                         Descriptor variable7, Descriptor variable8) {
  report_errors("reprise_register_loop_state", [&] {
    ArrayPacker packer;
    std::vector<reprise_value> values;
    for (Descriptor variable : {variable1, variable2, variable3, variable4, variable5, variable6, variable7, variable8})
      if (variable != nullptr) values.push_back(packer.pack_array(*variable, true));
    reprise_register_loop_state(values.data(), values.size());
    packer.copy_back();
  });
}

}  // extern "C"
