// reprise._reprise. _runtime.py adds the calls that need no speed.
#include <pybind11/stl.h>

#include "../c/process_exit.hpp"
#include "../c/python_support.hpp"
#include "closure.hpp"
#include "file_writes.hpp"
#include "index.hpp"
#include "tasks.hpp"

namespace reprise::python {
namespace {

using namespace py::literals;

/// Stands for the process's runtime.
struct PythonRuntime {};
using RuntimeClass = py::class_<PythonRuntime>;
using Indices = py::array_t<std::size_t, py::array::c_style>;

/// Returns a method that calls `body(runtime, call site, arguments...)` without the GIL.
template <class... Arguments, class Body>
auto wrap_call(Body body) {
  return [body](PythonRuntime&, Arguments... arguments) {
    return call_runtime([&](Runtime& runtime, CallSite site) { return body(runtime, site, arguments...); });
  };
}

/// Returns a method that calls `get` with the index of a tile.
template <class Result>
auto wrap_tile_getter(Result (Partition::*get)(std::size_t) const) {
  return [get](const Partition& partition, Index tile) { return (partition.*get)(tile); };
}

void define_handles(py::module_& module) {
  py::class_<Subset> subset(module, "Subset", "An ordered list of element indices.");
  py::class_<SubsetList>(module, "SubsetList", "One subset for each point of an index launch.")
      .def("__len__", [](const SubsetList& list) { return list.point_count; });
  py::class_<Placement> placement(module, "Placement", "The home node of a tile.");
  py::class_<Partition>(module, "Partition", "Consecutive tiles. It is a sequence of their subsets.")
      .def("__len__", &Partition::get_tile_count)
      .def("__getitem__",
           [](const Partition& partition, py::handle index) {
             const py::ssize_t tile = convert_integer(index);
             const auto count = static_cast<py::ssize_t>(partition.get_tile_count());
             if (tile < -count || tile >= count) {
               throw py::index_error("tile " + std::to_string(tile) + " is out of range for " + std::to_string(count) +
                                     " tiles");
             }
             return partition[(tile + count) % count];
           })
      .def("get_padded_tile", wrap_tile_getter(&Partition::get_padded_tile), "tile"_a)
      .def("get_interior", wrap_tile_getter(&Partition::get_interior), "tile"_a)
      .def_property_readonly("padded_tiles", &Partition::get_padded_tiles)
      .def_property_readonly("interiors", &Partition::get_interiors)
      .def("get_offset", wrap_tile_getter(&Partition::get_offset), "tile"_a)
      .def("get_placement", wrap_tile_getter(&Partition::get_placement), "tile"_a)
      .def_property_readonly("element_count", &Partition::get_element_count)
      .def_property_readonly("whole", &Partition::get_whole);
  py::class_<PythonAccess>(module, "Access", "The elements of a field that a task receives.")
      .def("__array__",
           [](const PythonAccess&, const py::args&, const py::kwargs&) {
             throw py::type_error(
                 "field[subset] is an access and has no values; pass it to Runtime.read, or index the field with "
                 "slices");
           })
      .def_property_readonly("dtype", [](const PythonAccess& access) { return access.field.type->dtype; });
  py::class_<PythonField>(module, "Field",
                          "A distributed array. A subset, a subset list or a partition as its index gives an Access, "
                          "and slices give values.")
      .def(py::init([](std::uint32_t slot, std::uint32_t generation, const py::dtype& dtype) {
        return PythonField{{slot, generation}, &ValueType::get(dtype)};
      }))
      .def("__getitem__",
           [](const PythonField& field, const Subset& subset) {
             return PythonAccess{field, subset.handle};
           })
      .def("__getitem__",
           [](const PythonField& field, const SubsetList& list) {
             return PythonAccess{field, list.handle};
           })
      .def("__getitem__",
           [](const PythonField& field, const Partition& tiles) {
             return PythonAccess{field, tiles.get_tiles().handle};
           })
      .def("__getitem__", [](py::handle field, py::handle key) { return field.attr("_read_values")(key); })
      // A jump of loop state creates new objects, also for the keys of a dictionary.
      .def("__hash__", [](const PythonField& field) { return field.handle.slot; })
      .def(
          "__eq__",
          [](const PythonField& field, const PythonField& other) {
            return field.handle.slot == other.handle.slot && field.handle.generation == other.handle.generation;
          },
          py::is_operator())
      .def_property_readonly("dtype", [](const PythonField& field) { return field.type->dtype; })
      .def_property_readonly(
          "_handle", [](const PythonField& field) { return std::pair(field.handle.slot, field.handle.generation); });
  py::class_<PythonFuture>(module, "Future", "The result of a task, of an index launch or of a reduction.")
      .def("__bool__",
           [](const PythonFuture&) -> bool { throw py::type_error("a future has no truth value; wait for it"); })
      .def("__array__", [](const PythonFuture&, const py::args&,
                           const py::kwargs&) { throw py::type_error("a future is no array; wait for it"); })
      .def_property_readonly("dtype", [](const PythonFuture& future) { return future.type->dtype; })
      .def_readonly("_is_list", &PythonFuture::is_list);
}

void define_subset_calls(RuntimeClass& type) {
  type.def("_create_partition",
           wrap_call<Index, Index>([](Runtime& runtime, CallSite site, auto element_count, auto tile_count) {
             return runtime.create_partition(element_count, tile_count, site);
           }));
  type.def("_create_partition", wrap_call<const Indices&>([](Runtime& runtime, CallSite site, const Indices& sizes) {
             return runtime.create_partition(std::span(sizes.data(), sizes.size()), site);
           }));
  type.def("create_range", wrap_call<Index, Index>([](Runtime& runtime, CallSite site, auto begin, auto end) {
             return runtime.create_range(begin, end, site);
           }),
           "begin"_a, "end"_a, "The indices from begin up to, but without, end.");
  type.def("_create_subset", wrap_call<const Indices&>([](Runtime& runtime, CallSite site, const Indices& indices) {
             return runtime.create_subset(std::span(indices.data(), indices.size()), site);
           }));
  type.def("create_subset_list",
           wrap_call<const std::vector<Subset>&>([](Runtime& runtime, CallSite site, const auto& subsets) {
             return runtime.create_subset_list(subsets, site);
           }),
           "subsets"_a, "Point i of an index launch receives subsets[i].");
  const auto destroy = [](Runtime& runtime, CallSite site, const auto& handle) { runtime.destroy(handle, site); };
  type.def("destroy", wrap_call<const PythonField&>([](Runtime& runtime, CallSite site, const PythonField& field) {
             runtime.destroy_dynamic_field(field.handle, site);
           }),
           "Takes effect in program order. The garbage collector destroys no field, subset or partition.");
  type.def("destroy", wrap_call<const Subset&>(destroy));
  type.def("destroy", wrap_call<const SubsetList&>(destroy));
  type.def("destroy", wrap_call<const Partition&>(destroy));
}

void define_grid_calls(py::module_& module, RuntimeClass& type) {
  py::class_<GridAxis>(module, "GridAxis")
      .def(py::init([](Index cell_count, Index tile_count, Index ghost_width, bool is_periodic) {
             return GridAxis{cell_count, tile_count, ghost_width, is_periodic};
           }),
           "cell_count"_a, "tile_count"_a = 1, "ghost_width"_a = 0, "is_periodic"_a = false);
  // NumPy's last axis varies fastest, and the runtime's first.
  using Axes = const std::vector<GridAxis>&;
  type.def("_create_grid",
           wrap_call<Axes, std::uint8_t>([](Runtime& runtime, CallSite site, Axes axes, std::uint8_t stencil) {
             return runtime.create_grid({axes.rbegin(), axes.rend()}, Stencil{stencil}, site);
           }));
  using Mask = const py::array_t<std::uint8_t, py::array::c_style>&;
  type.def("_create_masked_grid", [](PythonRuntime&, Axes axes, Mask mask, std::uint8_t stencil) {
    const std::vector<GridAxis> reversed(axes.rbegin(), axes.rend());
    py::list expected;
    for (std::size_t axis = std::min<std::size_t>(axes.size(), 2); axis-- != 0;)
      expected.append(reversed[axis].cell_count);
    if (const py::tuple shape(expected); !shape.equal(mask.attr("shape"))) {
      throw py::value_error("wet_cells has the shape " + py::repr(mask.attr("shape")).cast<std::string>() +
                            ", expected " + py::repr(shape).cast<std::string>());
    }
    return call_runtime([&, cells = std::span(mask.data(), mask.size())](Runtime& runtime, CallSite site) {
      return runtime.create_masked_grid(reversed, cells, Stencil{stencil}, site);
    });
  });
  type.def(
      "create_staggered_grid",
      wrap_call<const Partition&, Index>([](Runtime& runtime, CallSite site, const Partition& grid, std::size_t axis) {
        return runtime.create_staggered_grid(grid, runtime.get_axis_count(grid) - 1 - axis, site);
      }),
      "grid"_a, "axis"_a, "The tiles of grid with one more point on axis, in NumPy's order: the sides of its cells.");
  using Cell = const std::vector<Index>&;
  type.def("create_box",
           wrap_call<const Partition&, Cell, Cell>(
               [](Runtime& runtime, CallSite site, const Partition& grid, Cell begin, Cell end) {
                 return runtime.create_box(grid, {begin.rbegin(), begin.rend()}, {end.rbegin(), end.rend()}, site);
               }),
           "grid"_a, "begin"_a, "end"_a, "The cells from begin up to, but without, end, in row-major order.");
  type.def(
      "add_ghost_cells",
      wrap_call<const Partition&, const SubsetList&>([](Runtime& runtime, CallSite site, const auto&... arguments) {
        return runtime.add_ghost_cells(arguments..., site);
      }),
      "tiles"_a, "halos"_a, "The same tiles, whose fields store a copy of halo i after tile i.");
}

void define_field_calls(RuntimeClass& type) {
  type.def("_create_field",
           [](PythonRuntime&, const std::string& name, const Partition& tiles, const py::dtype& dtype) {
             const ValueType& type = ValueType::get(dtype);
             return call_runtime([&](Runtime& runtime, CallSite site) {
               return PythonField{runtime.create_dynamic_field(name, type.element, tiles, site), &type};
             });
           });
  type.def("_find_field", wrap_call<const std::string&>([](Runtime& runtime, CallSite site, const std::string& name) {
             const Handle handle = runtime.find_field(name, site);
             const ElementType element = runtime.get_element_type(handle, site);
             return std::tuple(handle.slot, handle.generation, element.size, static_cast<int>(element.stored_scalar),
                               element.scalar != ScalarType::none);
           }));
  type.def("get_tile_sizes",
           wrap_call<const PythonField&>([](Runtime& runtime, CallSite site, const PythonField& field) {
             return runtime.get_tile_sizes(field.handle, site);
           }),
           "field"_a, "The sizes of the tiles of the field's home partition.");
  type.def(
      "read",
      [](PythonRuntime&, const PythonAccess& access) {
        const auto [field, type] = access.field;
        const std::size_t size = call_runtime([&, field = field](Runtime& runtime, CallSite site) {
          return runtime.get_read_size(field, access.subset, site);
        });
        py::array values = py::module_::import("numpy").attr("empty")(size / type->element.size, type->dtype);
        const std::span bytes(static_cast<std::byte*>(values.mutable_data()), size);
        call_runtime([&, field = field](Runtime& runtime, CallSite site) {
          runtime.read_dynamic(field, access.subset, bytes, site);
        });
        return values;
      },
      "access"_a, "Blocks, and returns the current values on every node.");
  type.def("_write", [](PythonRuntime&, const PythonAccess& access, const py::array& values) {
    call_runtime([&, bytes = get_bytes(values)](Runtime& runtime, CallSite site) {
      runtime.write_dynamic(access.field.handle, access.subset, bytes, site);
    });
  });
  type.def("_is_replaying_legacy_call",
           wrap_call<>([](Runtime& runtime, CallSite) { return runtime.is_replaying_legacy_call(); }));
  type.def("_is_replaying_call_before_upgrade",
           wrap_call<>([](Runtime& runtime, CallSite) { return runtime.is_replaying_call_before_upgrade(); }));
  type.def("_get_field_shape",
           wrap_call<const PythonField&>([](Runtime& runtime, CallSite site, const PythonField& field) {
             return runtime.get_field_shape(field.handle, site);
           }));
  using Corner = const std::vector<std::size_t>&;
  type.def("_create_field_box",
           wrap_call<const PythonField&, Corner, Corner>(
               [](Runtime& runtime, CallSite site, const PythonField& field, Corner begin, Corner end) {
                 return runtime.create_field_box(field.handle, begin, end, site);
               }));
  type.def("_find_box_shape",
           wrap_call<const PythonAccess&>([](Runtime& runtime, CallSite site, const PythonAccess& access) {
             return runtime.find_box_shape(access.field.handle, access.subset, site);
           }));
}

void define_store_calls(py::module_& module, RuntimeClass& type) {
  py::class_<NamedField>(module, "NamedField")
      .def(py::init([](const std::string& name, const PythonField& field, const std::vector<std::string>& dimensions,
                       const std::vector<Index>& shape, const Attributes& attributes) {
        NamedField named_field(name, field.handle);
        named_field.dimensions = dimensions;
        named_field.shape.assign(shape.begin(), shape.end());
        named_field.attributes = attributes;
        if (const py::dtype& dtype = field.type->base_dtype; dtype.attr("byteorder").cast<char>() == '>') {
          named_field.scalar = ValueType::get(dtype.attr("newbyteorder")()).element.stored_scalar;
          named_field.is_big_endian = named_field.scalar != ScalarType::none;
        }
        return named_field;
      }));
  using Fields = const std::vector<NamedField>&;
  type.def("_save_fields", wrap_call<const std::string&, Fields, const Attributes&>(
                               [](Runtime& runtime, CallSite site, const auto&... arguments) {
                                 runtime.save_fields(arguments..., site);
                               }));
  type.def("_append_fields",
           wrap_call<const std::string&, Fields, double, const std::string&, const std::string&, bool, Fields,
                     const Attributes&>(
               [](Runtime& runtime, CallSite site, const std::string& path, Fields fields, double time,
                  const auto&... options) { runtime.append_fields(path, fields, time, {options...}, site); }));
  type.def("_create_mean", [](PythonRuntime&, const std::string& name, const Partition& tiles, const py::dtype& dtype) {
    const ValueType& type = ValueType::get(dtype);
    return call_runtime([&](Runtime& runtime, CallSite site) {
      return PythonField{runtime.create_dynamic_mean(name, tiles, type.element.size / sizeof(double), site), &type};
    });
  });
  type.def("_add_to_mean", wrap_call<const PythonField&, const PythonField&, const Partition&, double>(
                               [](Runtime& runtime, CallSite site, const PythonField& mean, const PythonField& field,
                                  const Partition& tiles, double duration) {
                                 runtime.add_to_dynamic_mean(mean.handle, field.handle, tiles, duration, site);
                               }));
  type.def("_load_forcing",
           wrap_call<const std::string&, Fields, const Partition&, double, const std::string&, const std::string&,
                     double, const std::optional<PythonField>&>(
               [](Runtime& runtime, CallSite site, const std::string& path, Fields fields, const Partition& tiles,
                  double time, const std::string& time_units, const std::string& calendar, double max_interval,
                  const std::optional<PythonField>& indices) {
                 ForcingOptions options{time_units, calendar, max_interval};
                 if (indices) options.indices = {indices->handle};
                 runtime.load_forcing(path, fields, tiles, time, options, site);
               }));
  type.def(
      "_describe_forcing", wrap_call<const std::string&, const std::string&, const std::string&,
                                     const std::string&>([](Runtime& runtime, CallSite site, const std::string& path,
                                                            const std::string& variable, const std::string& time_units,
                                                            const std::string& calendar) {
        const ForcingDescription description = runtime.describe_forcing(path, variable, {time_units, calendar}, site);
        std::vector<std::tuple<std::string, std::size_t, std::vector<double>, std::string>> axes;
        for (const auto& [name, length, coordinates, units] : description.axes)
          axes.emplace_back(name, length, coordinates, units);
        return std::tuple(description.first_time, description.last_time, description.units, axes);
      }));
  type.def("_load_fields",
           wrap_call<const std::string&, Fields>([](Runtime& runtime, CallSite site, const auto&... arguments) {
             return runtime.load_fields(arguments..., site);
           }));
  type.def("_load_record", wrap_call<const std::string&, Fields, std::int64_t>(
                               [](Runtime& runtime, CallSite site, const auto&... arguments) {
                                 return runtime.load_fields(arguments..., site);
                               }));
}

void define_task_calls(RuntimeClass& type) {
  type.def(
      "launch",
      [](PythonRuntime&, py::handle function, const py::args& arguments, const py::kwargs& options) {
        return launch_task(function, arguments, {}, options);
      },
      "Issues function(*arguments). Returns a Future if the function has a return annotation.");
  type.def(
      "launch_at",
      [](PythonRuntime&, py::handle function, Placement placement, const py::args& arguments,
         const py::kwargs& options) { return launch_task(function, arguments, {.placement = placement}, options); },
      "As launch, with a placement hint before the arguments.");
  type.def(
      "launch_index",
      [](PythonRuntime&, py::handle function, Index point_count, const py::args& arguments, const py::kwargs& options) {
        return launch_task(function, arguments, {.point_count = point_count.value}, options);
      },
      "As launch, with a point count before the arguments. Reduce or gather the result.");
}

bool are_loop_values_equal(std::string_view left, std::string_view right) {
  const py::gil_scoped_acquire gil;
  const py::object normalize = py::module_::import("reprise._values").attr("normalize_loop_state");
  return normalize(py::bytes(left.data(), left.size())).equal(normalize(py::bytes(right.data(), right.size())));
}

bool has_legacy_loop_format(std::string_view bytes) {
  if (bytes.empty()) return false;
  const py::gil_scoped_acquire gil;
  const py::object has_format = py::module_::import("reprise._values").attr("has_legacy_loop_format");
  return has_format(py::bytes(bytes.data(), bytes.size())).cast<bool>();
}

void define_future_calls(RuntimeClass& type) {
  type.def(
      "wait",
      [](PythonRuntime&, const PythonFuture& future) {
        const std::string_view bytes =
            call_runtime([&](Runtime& runtime, CallSite site) { return runtime.wait_dynamic(future.future, site); });
        return future.type->create_value(std::as_bytes(std::span(bytes)), future.is_list);
      },
      "future"_a, "Blocks, and returns the value on every node.");
  using Futures = const std::vector<const PythonFuture*>&;
  type.def("_combine_futures",
           wrap_call<std::optional<int>, Futures>(
               [](Runtime& runtime, CallSite site, std::optional<int> reduction, Futures futures) {
                 std::vector<detail::FutureHeader*> headers(futures.size());
                 std::ranges::transform(futures, headers.begin(),
                                        [](const PythonFuture* future) { return future->future.get_header(); });
                 return PythonFuture(
                     runtime.combine_futures(
                         reduction ? std::optional(static_cast<Reduction>(*reduction)) : std::nullopt, headers, site),
                     *futures.at(0)->type, !reduction || futures[0]->is_list);
               }));
  type.def(
      "request_checkpoint",
      [](PythonRuntime&, const std::optional<std::string>& name) {
        const ValueType& type = ValueType::get(py::dtype::of<std::uint64_t>());
        return call_runtime([&](Runtime& runtime, CallSite site) {
          return PythonFuture(name ? runtime.request_checkpoint(*name, site) : runtime.request_checkpoint(site), type,
                              false);
        });
      },
      "name"_a = py::none(),
      "Starts a checkpoint. The future holds the number of tasks before it, once it is acknowledged.");
  type.def(
      "flush_launches",
      [](PythonRuntime&) { call_runtime([](Runtime& runtime, CallSite) { runtime.flush_launches(); }); },
      "Starts the tasks launched so far. Call it before a long computation of the program.");
  type.def("report_progress",
           wrap_call<Index, Index>([](Runtime& runtime, CallSite site, Index step, Index step_count) {
             runtime.report_progress(static_cast<std::int64_t>(step.value), static_cast<std::int64_t>(step_count.value),
                                     site);
           }),
           "step"_a, "step_count"_a = 0, "Gives reprise status and the progress line the step. Does not block.");
  // `get_types(bytes)` returns the dtype and the list flag of each future in the restored bytes.
  type.def("_exchange_loop_state",
           [](PythonRuntime&, const std::string& bytes, std::size_t counter_size, std::int64_t step, Futures futures,
              bool is_restorable, const py::function& get_types) -> py::object {
             detail::LoopState state{{}, bytes, {}, counter_size};
             state.are_values_equal = are_loop_values_equal;
             state.has_legacy_format = has_legacy_loop_format;
             state.is_restorable = is_restorable;
             state.step = step;
             const bool has_jumped = call_runtime([&](Runtime& runtime, CallSite site) {
               state.site = site;
               for (const PythonFuture* future : futures) state.futures.push_back(future->future);
               return runtime.exchange_loop_state(state);
             });
             if (!has_jumped) return py::none();
             py::list restored_futures;
             for (const auto& [dtype, is_list] :
                  get_types(py::bytes(state.bytes)).cast<std::vector<std::pair<py::dtype, bool>>>()) {
               restored_futures.append(
                   PythonFuture(state.futures.at(restored_futures.size()), ValueType::get(dtype), is_list));
             }
             return py::make_tuple(py::bytes(state.bytes), restored_futures);
           });
}

}  // namespace
}  // namespace reprise::python

PYBIND11_MODULE(_reprise, module) {
  reprise::detail::set_interpreter_lock(
      []() -> void* { return Py_IsInitialized() != 0 && PyGILState_Check() != 0 ? PyEval_SaveThread() : nullptr; },
      [](void* state) {
        if (state != nullptr) PyEval_RestoreThread(static_cast<PyThreadState*>(state));
      });
  using namespace reprise;
  using namespace reprise::python;
  watch_file_writes();
  watch_stream_assignments();
  py::register_exception<Error>(module, "Error", PyExc_RuntimeError);
  module.def("start_runtime", &start_runtime);
  module.def("finish_runtime", &finish_runtime);
  module.def("record_exception", &reprise_record_python_exception);
  module.def("destroy_released_closures", &Closure::destroy_released);
  module.def("check_skipped_bound_values", [](const py::function& list_values) {
    call_runtime([&](Runtime&, CallSite) {
      reprise_check_skipped_bound_values([&](const std::string& task_name) {
        const py::gil_scoped_acquire gil;
        return list_values(task_name).cast<std::vector<std::string>>();
      });
    });
  });
  module.def("prepare_netcdf_import", &prepare_netcdf_import);
  module.def("check_variable", [](const std::string& name) { return std::getenv(name.c_str()) != nullptr; });
  module.def("wait_for_local_tasks", &reprise_wait_at_exit);
  module.def(
      "declare_input_file", [](const std::string& path) { declare_input_file(path); },
      py::call_guard<py::gil_scoped_release>());
  define_handles(module);
  RuntimeClass type(module, "Runtime");
  type.def(py::init());
  define_subset_calls(type);
  define_grid_calls(module, type);
  define_field_calls(type);
  define_store_calls(module, type);
  define_task_calls(type);
  define_future_calls(type);
  type.def("compute_checksum",
           wrap_call<>([](Runtime& runtime, CallSite site) { return runtime.compute_checksum(site); }),
           "Blocks, and returns a hash of the bytes of all live fields in creation order.");
}
