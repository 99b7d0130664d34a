// The procedures of interfaces.inc that convert descriptors or 1-based indices before they call the C API.
#include <fmt/format.h>

#include <algorithm>

#include "c/api_call.hpp"
#include "c/task.hpp"
#include "fortran/descriptor.hpp"
#ifdef REPRISE_GFORTRAN_VERSION
#include "fortran/gfortran_arguments.hpp"
#endif

using namespace reprise;
using namespace reprise::bindings;

namespace {

/// Subtracts `minimum` from each value.
std::vector<std::size_t> convert_array(std::string_view name, std::span<const std::int64_t> values, int minimum) {
  std::vector<std::size_t> converted;
  for (const std::int64_t value : values) {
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
[[gnu::noinline]] void pass_output(std::string_view operation, Descriptor array, const Function& function) {
  report_errors(operation, [&] {
    ArrayPacker packer;
    function(packer.pack_value(*array));
    packer.copy_back();
  });
}

const void* get_cached(int tile, reprise_cache_builder build, void (*destroy)(void*),
                       std::span<const Descriptor> descriptors, std::vector<char32_t> ambiguous_codes = {}) {
  ArrayPacker packer;
  std::vector<reprise_value> inputs = packer.pack_arguments(descriptors);
  if (!ambiguous_codes.empty()) {  // As a further input, they can only cause another call of `build`.
    inputs.resize(descriptors.size(), {nullptr, 0, REPRISE_BYTE});
    inputs.push_back({ambiguous_codes.data(), ambiguous_codes.size(), REPRISE_INT32});
  }
  return reprise_get_cached(tile, build, destroy, inputs.data(), inputs.size());
}

}  // namespace

extern "C" {

const reprise_partition* reprise_fortran_create_partition(std::int64_t element_count, int tile_count) {
  return report_errors("reprise_create_partition", [&] {
    return reprise_create_partition(check_minimum("element_count", element_count, 0),
                                    check_minimum("tile_count", tile_count, 1));
  });
}

const reprise_partition* reprise_fortran_create_partition_from_sizes(const std::int64_t* tile_sizes,
                                                                     std::size_t tile_count) {
  return report_errors("reprise_create_partition", [&] {
    const std::vector<std::size_t> sizes = convert_array("tile_sizes", {tile_sizes, tile_sizes + tile_count}, 0);
    return reprise_create_partition_from_sizes(sizes.data(), sizes.size());
  });
}

void reprise_fortran_check_partition(const reprise_partition* partition) {
  report_errors("reprise_import_partition", [&] { import_partition(partition); });
}

reprise_subset reprise_fortran_create_box(const reprise_partition* grid, const std::int64_t* first,
                                          std::size_t first_count, const std::int64_t* last, std::size_t last_count) {
  return report_errors("reprise_create_box", [&] {
    if (first_count != last_count)
      throw UsageError(fmt::format("first has {} coordinates, but last has {}", first_count, last_count));
    return reprise_create_box(grid, convert_array("first", {first, first_count}, 1).data(),
                              convert_array("last", {last, last_count}, 0).data(), first_count);
  });
}

reprise_subset reprise_fortran_create_range(std::int64_t first, std::int64_t last) {
  return report_errors("reprise_create_range", [&] {
    const std::size_t begin = check_minimum("first", first, 1) - 1;
    return reprise_create_range(begin, check_minimum("last", last, first - 1));
  });
}

reprise_subset reprise_fortran_create_subset(const std::int64_t* indices, std::size_t index_count) {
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

int reprise_fortran_get_view_count(const reprise_task* task) { return static_cast<int>(reprise_get_view_count(task)); }

int reprise_fortran_get_point(const reprise_task* task) { return static_cast<int>(reprise_get_point(task) + 1); }

int reprise_fortran_get_argument_length(const reprise_task* task, int index) {
  return static_cast<int>(reprise_get_argument_length(task, index - 1));
}

void reprise_fortran_get_argument(const reprise_task* task, int index, Descriptor variable) {
  const bool is_copied = report_errors("reprise_get_argument", [&] {
    return copy_scalar_argument(*task, index - 1, get_scalar_type(*variable), variable->base_addr);
  });
  if (!is_copied)
    pass_output("reprise_get_argument", variable,
                [&](reprise_value value) { reprise_get_argument(task, index - 1, value); });
}

void reprise_fortran_set_result(const reprise_task* task, Descriptor values) {
  pass_input("reprise_set_result", values, [&](reprise_value value) { reprise_set_result(task, value); });
}

void reprise_fortran_wait(const reprise_future* future, Descriptor variable) {
  pass_output("reprise_wait", variable, [&](reprise_value value) { reprise_wait(*future, value); });
}

#if REPRISE_GFORTRAN_VERSION > 12

// NOLINTNEXTLINE(*-identifier-naming,*-reserved-identifier)
const void* __reprise_MOD_reprise_get_cached(const int* tile, reprise_cache_builder build, void (*destroy)(void*),
                                             const GfortranDescriptor* input1, const GfortranDescriptor* input2,
                                             const GfortranDescriptor* input3, const GfortranDescriptor* input4,
                                             const GfortranDescriptor* input5, const GfortranDescriptor* input6) {
  return report_errors("reprise_get_cached", [&] {
    GfortranArguments converter;
    std::array<Descriptor, 6> descriptors;
    std::ranges::transform(std::array{input1, input2, input3, input4, input5, input6}, descriptors.begin(),
                           [&](const GfortranDescriptor* input) { return converter.convert_value(input); });
    return get_cached(*tile, build, destroy, descriptors);
  });
}

#else

const void* reprise_fortran_get_cached(int tile, reprise_cache_builder build, void (*destroy)(void*), Descriptor input1,
                                       Descriptor input2, Descriptor input3, Descriptor input4, Descriptor input5,
                                       Descriptor input6, const std::size_t* text_lengths) {
  return report_errors("reprise_get_cached", [&] {
    TextLengths texts;
    std::array descriptors{input1, input2, input3, input4, input5, input6};
#ifdef REPRISE_GFORTRAN_VERSION
    std::ranges::for_each(descriptors, reject_complex_array);
#endif
    texts.correct_descriptors(descriptors, {text_lengths, descriptors.size()});
    return get_cached(tile, build, destroy, descriptors, texts.read_ambiguous_codes());
  });
}

#endif

void reprise_fortran_register_loop_state(Descriptor variable1, Descriptor variable2, Descriptor variable3,
                                         Descriptor variable4, Descriptor variable5, Descriptor variable6,
                                         Descriptor variable7, Descriptor variable8, const std::size_t* text_lengths) {
  report_errors("reprise_register_loop_state", [&] {
    ArrayPacker packer;
    std::vector<reprise_value> values;
    TextLengths texts;
    std::array variables{variable1, variable2, variable3, variable4, variable5, variable6, variable7, variable8};
    // A resume then repeats the loop's calls. class(*) is no alternative: gfortran never copies `cells%level` back.
    if (std::ranges::any_of(variables, has_unknown_length)) return;
    texts.correct_descriptors(variables, {text_lengths, variables.size()});
    for (Descriptor variable : variables)
      if (variable != nullptr) values.push_back(packer.pack_value(*variable, true));
    reprise_register_loop_state(values.data(), values.size());
    packer.copy_back();
  });
}

}  // extern "C"
