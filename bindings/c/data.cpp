// Fields, subsets and partitions in the C API.
#include <fmt/format.h>

#include <algorithm>

#include "c/api_call.hpp"

using namespace reprise;
using namespace reprise::bindings;

namespace {

std::vector<GridAxis> convert_axes(std::span<const reprise_grid_axis> axes) {
  std::vector<GridAxis> converted;
  for (const reprise_grid_axis& axis : axes)
    converted.push_back({axis.cell_count, axis.tile_count, axis.ghost_width, axis.is_periodic});
  return converted;
}

}  // namespace

Handle reprise::import_dynamic_field(reprise_field field, ElementType type, CallSite site) {
  const ElementType actual = get_binding_state().runtime.get_element_type(get_handle(field), site);
  if (actual != type)
    throw Error(fmt::format("import_field at {}:{}: an element of the field is {}, but the call expects {}", site.file,
                            site.line, format_element_type(actual), format_element_type(type)));
  return get_handle(field);
}

const reprise_partition* reprise::export_partition(const Partition& partition) {
  auto& partitions = get_binding_state().partitions;
  for (const auto& [pointer, exported] : partitions)
    if (exported->partition.get_tiles().handle == partition.get_tiles().handle) return pointer;
  auto exported = std::make_unique<ExportedPartition>();
  exported->partition = partition;
  for (std::size_t tile = 0; tile < partition.get_tile_count(); ++tile) {
    exported->tiles.push_back(export_subset(partition[tile]));
    exported->offsets.push_back(partition.get_offset(tile));
    if (!partition.has_ghost_cells()) continue;
    exported->padded_tiles.push_back(export_subset(partition.get_padded_tile(tile)));
    exported->interiors.push_back(export_subset(partition.get_interior(tile)));
  }
  exported->offsets.push_back(partition.get_element_count());
  exported->c_partition = {partition.get_tile_count(),
                           exported->tiles.data(),
                           exported->offsets.data(),
                           export_subset(partition.get_tiles()),
                           export_subset(partition.get_whole()),
                           exported->padded_tiles.data(),
                           exported->interiors.data(),
                           export_subset(partition.has_ghost_cells() ? partition.get_padded_tiles() : SubsetList{}),
                           export_subset(partition.has_ghost_cells() ? partition.get_interiors() : SubsetList{})};
  const reprise_partition* pointer = &exported->c_partition;
  partitions.emplace(pointer, std::move(exported));
  return pointer;
}

const Partition& reprise::import_partition(const reprise_partition* partition) {
  const auto entry = get_binding_state().partitions.find(partition);
  if (entry == get_binding_state().partitions.end()) throw UsageError("the partition was destroyed or never created");
  return entry->second->partition;
}

const reprise_partition* reprise_create_partition(size_t element_count, size_t tile_count) {
  return call_runtime(__func__, [&](BindingState& state, CallSite site) {
    return export_partition(state.runtime.create_partition(element_count, tile_count, site));
  });
}

const reprise_partition* reprise_create_partition_from_sizes(const size_t* tile_sizes, size_t tile_count) {
  return call_runtime(__func__, [&](BindingState& state, CallSite site) {
    return export_partition(state.runtime.create_partition({tile_sizes, tile_count}, site));
  });
}

const reprise_partition* reprise_create_grid(const reprise_grid_axis* axes, size_t axis_count,
                                             reprise_stencil stencil) {
  return call_runtime(__func__, [&](BindingState& state, CallSite site) {
    return export_partition(
        state.runtime.create_grid(convert_axes({axes, axis_count}), static_cast<Stencil>(stencil), site));
  });
}

const reprise_partition* reprise_create_masked_grid(const reprise_grid_axis* axes, size_t axis_count,
                                                    reprise_stencil stencil, const uint8_t* wet_cells,
                                                    size_t cell_count) {
  return call_runtime(__func__, [&](BindingState& state, CallSite site) {
    return export_partition(state.runtime.create_masked_grid(convert_axes({axes, axis_count}), {wet_cells, cell_count},
                                                             static_cast<Stencil>(stencil), site));
  });
}

const reprise_partition* reprise_create_staggered_grid(const reprise_partition* grid, size_t axis) {
  return call_runtime(__func__, [&](BindingState& state, CallSite site) {
    return export_partition(state.runtime.create_staggered_grid(import_partition(grid), axis, site));
  });
}

const reprise_partition* reprise_add_ghost_cells(const reprise_partition* tiles, reprise_subset halos) {
  return call_runtime(__func__, [&](BindingState& state, CallSite site) {
    return export_partition(state.runtime.add_ghost_cells(import_partition(tiles), {get_handle(halos)}, site));
  });
}

reprise_subset reprise_create_box(const reprise_partition* grid, const size_t* begin, const size_t* end,
                                  size_t axis_count) {
  return call_runtime(__func__, [&](BindingState& state, CallSite site) {
    return export_subset(
        state.runtime.create_box(import_partition(grid), {begin, begin + axis_count}, {end, end + axis_count}, site));
  });
}

reprise_subset reprise_create_range(size_t begin, size_t end) {
  return call_runtime(__func__, [&](BindingState& state, CallSite site) {
    return export_subset(state.runtime.create_range(begin, end, site));
  });
}

reprise_subset reprise_create_subset(const size_t* indices, size_t index_count) {
  return call_runtime(__func__, [&](BindingState& state, CallSite site) {
    return export_subset(state.runtime.create_subset({indices, index_count}, site));
  });
}

reprise_subset reprise_create_subset_list(const reprise_subset* subsets, size_t subset_count) {
  return call_runtime(__func__, [&](BindingState& state, CallSite site) {
    std::vector<Subset> members(subset_count);
    std::transform(subsets, subsets + subset_count, members.begin(), import_subset);
    return export_subset(state.runtime.create_subset_list(members, site));
  });
}

reprise_field reprise_create_field(const char* name, const reprise_partition* tiles, reprise_type type,
                                   size_t component_count) {
  return call_runtime(__func__, [&](BindingState& state, CallSite site) {
    if (component_count == 0) throw UsageError("component_count is 0, but must be at least 1");
    const ElementType element_type = create_element_type(type, component_count);
    const Handle field = state.runtime.create_dynamic_field(name, element_type, import_partition(tiles), site);
    return reprise_field{field.slot, field.generation};
  });
}

void reprise_destroy_partition(const reprise_partition* partition) {
  call_runtime(__func__, [&](BindingState& state, CallSite site) {
    state.runtime.destroy(import_partition(partition), site);
    state.partitions.erase(partition);
  });
}

void reprise_destroy_subset(reprise_subset subset) {
  call_runtime(__func__,
               [&](BindingState& state, CallSite site) { state.runtime.destroy(import_subset(subset), site); });
}

void reprise_destroy_subset_list(reprise_subset list) {
  call_runtime(__func__,
               [&](BindingState& state, CallSite site) { state.runtime.destroy(SubsetList{get_handle(list)}, site); });
}

void reprise_destroy_field(reprise_field field) {
  call_runtime(__func__, [&](BindingState& state, CallSite site) {
    state.runtime.destroy_dynamic_field(get_handle(field), site);
  });
}

void reprise_read_field(reprise_field field, reprise_subset subset, reprise_value values) {
  call_runtime(__func__, [&](BindingState& state, CallSite site) {
    const reprise_type type = get_c_type(state.runtime.get_element_type(get_handle(field), site));
    check_variable("the subset of the field", type,
                   state.runtime.get_read_size(get_handle(field), get_handle(subset), site), values);
    state.runtime.read_dynamic(get_handle(field), get_handle(subset), get_bytes(values), site);
  });
}

void reprise_write_field(reprise_field field, reprise_subset subset, reprise_value values) {
  call_runtime(__func__, [&](BindingState& state, CallSite site) {
    check_type("the field", get_c_type(state.runtime.get_element_type(get_handle(field), site)), values.type);
    state.runtime.write_dynamic(get_handle(field), get_handle(subset), get_bytes(values), site);
  });
}

uint64_t reprise_compute_checksum() {
  return call_runtime(__func__,
                      [](BindingState& state, CallSite site) { return state.runtime.compute_checksum(site); });
}
