// Task definitions, and the calls that a running task makes.
#include "c/task.hpp"

#include <fmt/format.h>

#include <cstring>
#include <map>

#include "c/api_call.hpp"
#include "runtime/task_order.hpp"

using namespace reprise;
using namespace reprise::bindings;

/// Returns the IOSTAT of closing the unit that has `path` open, or 0. It is in reprise.f90, which a build may omit.
extern "C" [[gnu::weak]] int reprise_fortran_close_unit(const char* path, std::size_t length);
/// Whether the code of `task_procedure` has its own copy of libgfortran. It is in numbered_units.cpp.
extern "C" [[gnu::weak]] bool reprise_fortran_has_static_library(void* task_procedure);

namespace {

void call_task_function(const TaskContext& context) {
  const reprise_task task{&context};
  reinterpret_cast<reprise_task_function>(context.user_data)(&task);
  // A Fortran program may leave its units to be closed at its end. Only Fortran counts points from 1.
  if (context.staging_path != nullptr && active_task.type->first_point == 1) {
    if (const int status = reprise_fortran_close_unit(context.staging_path, std::strlen(context.staging_path)))
      throw Error(fmt::format("closing its output file has failed with IOSTAT {}", status));
  }
  if (active_task.type->result_type.size != 0 && context.result->empty())
    throw Error("it returned without calling reprise_set_result");
}

void call_task_in_order(const TaskContext& context) {
  require_program_order("-static-libgfortran hides which unit numbers the tasks use");
  call_task_function(context);
}

/// A program may define a task in each step, and the look-up takes microseconds.
bool has_static_library(reprise_task_function function) {
  static auto& results = *new std::map<reprise_task_function, bool>;
  const auto [entry, is_new] = results.try_emplace(function);
  if (is_new) entry->second = reprise_fortran_has_static_library(reinterpret_cast<void*>(function));
  return entry->second;
}

const reprise_task_type* define_task(std::string_view operation, const char* name, reprise_task_function function,
                                     std::optional<reprise_type> result_type, std::size_t result_length,
                                     std::uint8_t first_point = 0, std::optional<RowRadius> radius = std::nullopt) {
  return report_errors(operation, [&] {
    BindingState& state = get_binding_state();
    if (name == nullptr || function == nullptr) throw UsageError("name and function must not be null");
    const TaskType task{
        .name = name,
        .invoke = first_point == 1 && has_static_library(function) ? call_task_in_order : call_task_function,
        .user_data = reinterpret_cast<void*>(function),
        .has_result = result_type.has_value(),
        .result_type = result_type ? create_element_type(*result_type, result_length) : ElementType{},
        .first_point = first_point,
        .radius = radius};
    return reinterpret_cast<const reprise_task_type*>(&state.frontend.define_task(name, task));
  });
}

const reprise_task_type* define_splittable_task(const char* name, reprise_task_function function, int radius_before,
                                                int radius_after, std::uint8_t first_point) {
  constexpr std::string_view operation = "reprise_define_splittable_task";
  report_errors(operation, [=] {
    if (radius_before >= 0 && radius_after >= 0) return;
    throw UsageError(fmt::format("radius_before is {} and radius_after is {}, but neither may be negative",
                                 radius_before, radius_after));
  });
  return define_task(operation, name, function, std::nullopt, 0, first_point,
                     RowRadius{static_cast<std::uint32_t>(radius_before), static_cast<std::uint32_t>(radius_after)});
}

const DynamicView& get_view(const reprise_task& task, std::size_t index) {
  if (index >= task.context->views.size())
    throw UsageError(
        fmt::format("there is no {} access: the launch has {}", format_ordinal(index), task.context->views.size()));
  return task.context->views[index];
}

[[noreturn, gnu::noinline]] void refuse_view(const reprise_task& task, std::size_t index, reprise_privilege privilege,
                                             reprise_type type) {
  get_view(task, index);
  const AccessType& access = task.context->access_types[index];
  check_type(fmt::format("the field of the {} access", format_ordinal(index)), get_c_type(access.element), type);
  throw UsageError(fmt::format("the {} access has the privilege {} in the launch, but {} in the task",
                               format_ordinal(index), get_privilege_name(static_cast<std::size_t>(access.privilege)),
                               get_privilege_name(privilege)));
}

void check_view(const reprise_task& task, std::size_t index, reprise_privilege privilege, reprise_type type) {
  if (index >= task.view_count || static_cast<reprise_privilege>(task.access_types[index].privilege) != privilege ||
      get_c_type(task.access_types[index].element) != type) [[unlikely]] {
    refuse_view(task, index, privilege, type);
  }
}

}  // namespace

const ViewShape& bindings::get_view_shape(const reprise_task& task, std::size_t index) {
  get_view(task, index);
  if (const ViewShape* shape = task.access_types[index].shape) return *shape;
  throw UsageError(fmt::format("the {} access is neither a padded tile nor an interior", format_ordinal(index)));
}

void bindings::refuse_argument(std::size_t index, std::size_t argument_count) {
  throw UsageError(fmt::format("there is no {} argument: the launch has {}", format_ordinal(index), argument_count));
}

const reprise_task_type* reprise_define_task(const char* name, reprise_task_function function) {
  return define_task(__func__, name, function, std::nullopt, 0);
}

const reprise_task_type* reprise_define_task_with_result(const char* name, reprise_task_function function,
                                                         reprise_type result_type, size_t result_length) {
  return define_task(__func__, name, function, result_type, result_length);
}

/// `result_type` is null for a task without a result.
extern "C" const reprise_task_type* reprise_fortran_define_task(const char* name, reprise_task_function function,
                                                                const reprise_type* result_type, size_t result_length) {
  return define_task("reprise_define_task", name, function,
                     result_type != nullptr ? std::optional(*result_type) : std::nullopt, result_length, 1);
}

const reprise_task_type* reprise_define_splittable_task(const char* name, reprise_task_function function,
                                                        int radius_before, int radius_after) {
  return define_splittable_task(name, function, radius_before, radius_after, 0);
}

extern "C" const reprise_task_type* reprise_fortran_define_splittable_task(const char* name,
                                                                           reprise_task_function function,
                                                                           int radius_before, int radius_after) {
  return define_splittable_task(name, function, radius_before, radius_after, 1);
}

reprise_strip reprise_get_strip(const reprise_task* task) {
  return {task->context->strip.begin, task->context->strip.end};
}

size_t reprise_get_view_count(const reprise_task* task) { return task->context->views.size(); }

void* reprise_get_view(const reprise_task* task, size_t index, reprise_privilege privilege, reprise_type type) {
  report_errors(__func__, [=] {
    check_view(*task, index, privilege, type);
    if (const ViewShape* shape = task->access_types[index].shape; shape != nullptr && !shape->has_ghost_cells) {
      throw UsageError(
          fmt::format("the {} access is an interior, which needs reprise_get_grid_view", format_ordinal(index)));
    }
  });
  return task->views[index].data;
}

reprise_grid_view reprise_get_grid_view(const reprise_task* task, size_t index, reprise_privilege privilege,
                                        reprise_type type) {
  return report_errors(__func__, [=] {
    check_view(*task, index, privilege, type);
    const ViewShape& shape = get_view_shape(*task, index);
    const std::int64_t element_size = task->access_types[index].element.size;
    reprise_grid_view view{};
    view.data = static_cast<std::byte*>(task->views[index].data) + shape.get_offset(shape.begin) * element_size;
    for (std::size_t axis = 0; axis < max_axis_count; ++axis) {
      view.begin[axis] = shape.begin[axis];
      view.end[axis] = shape.end[axis];
      view.strides[axis] = shape.get_stride(axis) * element_size / static_cast<std::int64_t>(get_scalar_size(type));
    }
    return view;
  });
}

size_t reprise_get_view_size(const reprise_task* task, size_t index) {
  return report_errors(__func__, [&] { return get_view(*task, index).size; });
}

void reprise_get_argument(const reprise_task* task, size_t index, reprise_value value) {
  report_errors(__func__, [&] {
    if (value.length == 1 && copy_scalar_argument(*task, index, value.type, value.data)) return;
    const Argument argument = find_argument(*task, index);
    copy_values("the argument", argument.type, argument.bytes, value);
  });
}

size_t reprise_get_argument_length(const reprise_task* task, size_t index) {
  return report_errors(__func__, [&] {
    const Argument argument = find_argument(*task, index);
    return argument.bytes.size() / get_scalar_size(argument.type);
  });
}

size_t reprise_get_point(const reprise_task* task) { return task->context->point; }

const char* reprise_get_staging_path(const reprise_task* task) {
  return report_errors(__func__, [&] {
    if (task->context->staging_path == nullptr) throw UsageError("the launch has no output_path");
    return task->context->staging_path;
  });
}

void reprise_set_result(const reprise_task* task, reprise_value value) {
  report_errors(__func__, [&] {
    const TaskType& type = *active_task.type;
    if (!type.has_result) throw UsageError("the task was defined without a result");
    check_type("the result", get_c_type(type.result_type), value.type);
    if (type.result_type.size != 0 && get_bytes(value).size() != type.result_type.size)
      throw UsageError(fmt::format("the result is {}, but the value has length {}",
                                   format_element_type(type.result_type), value.length));
    task->context->set_result(get_bytes(value));
  });
}

void reprise_fail_task(const reprise_task* /*task*/, const char* message) { throw Error(message); }
