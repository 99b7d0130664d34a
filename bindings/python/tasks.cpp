// A launch's argument bytes hold a ValueType::id for each access and future, and then the other values in a form that
// is equal on all nodes.
#include "tasks.hpp"

#include <malloc.h>
#include <marshal.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "../c/python_support.hpp"
#include "closure.hpp"
#include "output/open_files.hpp"

namespace reprise::python {
namespace {

/// Later versions depend on reference counts and on the interning of strings.
constexpr int marshal_version = 2;
constexpr std::chrono::microseconds max_short_duration{200};
constexpr std::chrono::microseconds turn_poll_interval{20};

/// As in _signature.py. The first six are the values of Privilege.
enum class Parameter : std::uint8_t {
  max_privilege = 5,
  value,
  point_index,
  output_file,
  future,
  future_list,
  write_discard,
  splittable
};

/// Empty unless the parameter receives a view.
std::optional<Privilege> find_privilege(Parameter kind) {
  if (kind == Parameter::write_discard) return Privilege::write_discard;
  return kind <= Parameter::max_privilege ? std::optional(static_cast<Privilege>(kind)) : std::nullopt;
}

bool takes_argument(Parameter kind) { return kind != Parameter::point_index && kind != Parameter::splittable; }

/// What the functions with one name, line and signature share. A `def` in a loop creates a new function each time.
struct Task {
  std::string name;
  std::vector<Parameter> parameters;
  const ValueType* result_type = nullptr;
  bool is_result_list = false;
  std::optional<std::pair<std::uint32_t, std::uint32_t>> radius{};
  std::uint64_t line = 0;        ///< Of its definition, or 0 for inline code.
  mutable bool is_long = false;  ///< At its last call. Such a task may gain from releasing the GIL.

  [[nodiscard]] auto get_key() const { return std::tie(name, parameters, result_type, is_result_list, radius, line); }
  bool operator<(const Task& other) const { return get_key() < other.get_key(); }
};

struct KnownFunction {
  const Task* task = nullptr;
  py::weakref reference;  ///< Its callback removes this entry.
};

// Never destroyed, since the interpreter has ended by then.
auto& tasks = *new std::set<Task>;
auto& known_functions = *new std::map<PyObject*, KnownFunction>;

py::object call_package(const char* module, const char* function, const auto&... arguments) {
  return py::module_::import(module).attr(function)(arguments...);
}

/// glibc trims the heap once twice the largest freed block is free, so each call of a task with three NumPy temporaries
/// would fault their pages in again. These are the largest thresholds that glibc would choose by itself.
void retain_freed_memory() {
  constexpr int mmap_threshold_bytes = 32 << 20;
  mallopt(M_MMAP_THRESHOLD, mmap_threshold_bytes);
  mallopt(M_TRIM_THRESHOLD, 2 * mmap_threshold_bytes);
}

const Task& get_task(py::handle function) {
  PyObject* key = function.ptr();
  if (const auto entry = known_functions.find(key); entry != known_functions.end()) return *entry->second.task;
  if (tasks.empty()) retain_freed_memory();
  const py::object signature = call_package("reprise._signature", "parse_signature", function);
  Task task{signature.attr("name").cast<std::string>(), {}, nullptr, signature.attr("is_result_list").cast<bool>()};
  for (const py::handle kind : signature.attr("parameters"))
    task.parameters.push_back(Parameter{kind.cast<std::uint8_t>()});
  if (const py::object dtype = signature.attr("result_dtype"); !dtype.is_none())
    task.result_type = &ValueType::get(dtype);
  if (const py::object radius = signature.attr("radius"); !radius.is_none())
    task.radius = radius.cast<std::pair<std::uint32_t, std::uint32_t>>();
  if (const auto values = signature.attr("bound_values").cast<std::string>(); !values.empty())
    call_runtime(
        [&](Runtime&, CallSite) { reprise_declare_bound_values(task.name.c_str(), values.data(), values.size()); });
  task.line = signature.attr("line").cast<std::uint64_t>();
  const auto [entry, is_new] = tasks.insert(std::move(task));
  const Task& stored_task = *entry;
  if (is_new) {
    call_runtime([&](Runtime&, CallSite) {
      reprise_declare_task_code(stored_task.name.c_str(), &stored_task, stored_task.line);
    });
  }
  if (PyType_SUPPORTS_WEAKREFS(Py_TYPE(key)) != 0) {
    const py::cpp_function remove_entry([key](py::handle) { known_functions.extract(key); });
    known_functions[key] = {&stored_task, py::weakref(function, remove_entry)};
  }
  return stored_task;
}

/// The rows of `context.strip` that the task may assign, counted from the first row that the views own.
py::object create_row_range(const TaskContext& context) {
  Strip rows{0, 0};
  std::int64_t origin = 0;
  for (const AccessType& type : std::span(context.access_types, context.views.size())) {
    if (type.shape == nullptr) continue;
    const std::size_t axis = type.shape->axis_count - 1;
    origin = type.shape->begin[axis];
    const bool has_ghost_rows = type.privilege != Privilege::read && type.shape->has_ghost_cells;
    rows = {std::min(rows.begin, has_ghost_rows ? type.shape->padded_begin[axis] - origin : 0),
            std::max(rows.end, (has_ghost_rows ? type.shape->padded_end : type.shape->end)[axis] - origin)};
  }
  return py::handle(reinterpret_cast<PyObject*>(&PyRange_Type))(rows.clamp_row(context.strip.begin - origin),
                                                                rows.clamp_row(context.strip.end - origin));
}

const Closure& get_closure(const TaskContext& context) { return *static_cast<const Closure*>(context.get_closure()); }

py::tuple decode_arguments(const Task& task, const TaskContext& context) {
  const auto* kinds = reinterpret_cast<const char*>(context.get_arguments().data());
  const char* ids = kinds + task.parameters.size() + 1;
  const char* values_begin = ids + (context.views.size() + context.get_future_count()) * sizeof(std::uint64_t);
  const char* values_end = kinds + context.get_arguments().size() - sizeof(void*);  // Without the closure.
  py::object values;
  if (values_begin != values_end)
    values = steal_result(PyMarshal_ReadObjectFromString(values_begin, values_end - values_begin));
  if (ids[-1] != 0)
    values = call_package("reprise._values", "decode_arguments", values, get_closure(context).get_axis_orders());

  py::tuple arguments(task.parameters.size());
  std::size_t view_index = 0;
  std::size_t future_index = 0;
  std::size_t value_index = 0;
  const auto take_type = [&]() -> const ValueType& {
    return ValueType::find(detail::load_value<std::uint64_t>(std::exchange(ids, ids + sizeof(std::uint64_t))));
  };
  for (std::size_t index = 0; index < task.parameters.size(); ++index) {
    const auto kind = static_cast<Parameter>(kinds[index]);
    if (const auto privilege = find_privilege(kind)) {
      const ViewShape* cells = context.access_types[view_index].shape;
      const DynamicView view = context.views[view_index++];
      const bool is_writable = privilege != Privilege::read;
      arguments[index] = cells != nullptr ? take_type().create_grid_view(view.data, *cells, is_writable)
                                          : take_type().create_view(view.data, view.size, is_writable);
    } else if (kind == Parameter::value) {
      arguments[index] = py::handle(PyList_GET_ITEM(values.ptr(), value_index++));
    } else if (kind == Parameter::splittable) {
      arguments[index] = create_row_range(context);
    } else if (kind == Parameter::point_index) {
      arguments[index] = py::int_(context.point);
    } else if (kind == Parameter::output_file) {
      arguments[index] = steal_result(PyUnicode_DecodeFSDefault(context.staging_path));
    } else {
      arguments[index] =
          take_type().create_value(context.get_future_value(future_index++), kind == Parameter::future_list);
    }
  }
  return arguments;
}

void set_result(const Task& task, const TaskContext& context, const py::object& result) {
  if (task.result_type == nullptr) {
    if (!result.is_none()) throw Error("it returned a value, but its return annotation declares none");
  } else if (PyFloat_Check(result.ptr()) && task.result_type->element == element_type_of<double>) {
    const double number = PyFloat_AS_DOUBLE(result.ptr());
    context.set_result(std::as_bytes(std::span(&number, 1)));
  } else {
    context.set_result(get_bytes(task.result_type->convert_values(result)));
  }
}

/// A view that outlived its task would point at memory that the runtime reuses.
void check_views_released(const Task& task, const py::tuple& arguments) {
  for (std::size_t index = 0; index < task.parameters.size(); ++index) {
    PyObject* argument = PyTuple_GET_ITEM(arguments.ptr(), index);
    if (!find_privilege(task.parameters[index]) || Py_REFCNT(argument) == 1) continue;
    if (call_package("reprise._values", "is_referenced", py::make_tuple(arguments, index)).cast<bool>()) {
      throw Error("it keeps a reference to the view in its parameter " + std::to_string(index) +
                  "; keep a copy instead");
    }
  }
}

/// netCDF4 releases the GIL in calls of a library that is not thread-safe.
constexpr const char* netcdf_cause = "Python tasks may call netCDF4, which is not thread-safe";

void check_netcdf_import() {
  static const py::handle name = PyUnicode_InternFromString("netCDF4");
  if (PyDict_Contains(PyImport_GetModuleDict(), name.ptr()) == 1) reprise_require_single_worker(netcdf_cause);
}

/// Handing the GIL to a waiting thread costs more than a short task, so workers poll for their turn instead.
std::unique_lock<std::timed_mutex> wait_for_turn(const Task& task) {
  using namespace std::chrono_literals;
  static std::timed_mutex mutex;
  if (std::atomic_ref(task.is_long).load(std::memory_order_relaxed)) return {};
  for (auto duration = 0us; !mutex.try_lock(); duration += turn_poll_interval) {
    if (duration < 20ms) {
      std::this_thread::sleep_for(turn_poll_interval);
    } else if (mutex.try_lock_until(std::chrono::system_clock::now() + 200ms)) {
      break;  // The runtime's deadlock detection sees that this worker waits for a lock, but not as the stalled one.
    }
  }
  return {mutex, std::adopt_lock};
}

/// Keeps a Python thread state for as long as a worker lives, since creating one costs more than a short task.
class WorkerThreadState {
 public:
  WorkerThreadState() {
    if (PyGILState_GetThisThreadState() != nullptr) return;
    PyGILState_Ensure();
    state_ = PyEval_SaveThread();
  }
  ~WorkerThreadState() {
    if (state_ == nullptr || Py_IsInitialized() == 0) return;
    PyEval_RestoreThread(state_);
    PyGILState_Release(PyGILState_UNLOCKED);
  }
  WorkerThreadState(const WorkerThreadState&) = delete;
  WorkerThreadState& operator=(const WorkerThreadState&) = delete;

 private:
  PyThreadState* state_ = nullptr;
};

void invoke_task(const TaskContext& context) {
  const auto& task = *static_cast<const Task*>(context.user_data);
  const std::unique_lock turn = wait_for_turn(task);
  thread_local const WorkerThreadState thread_state;
  const py::gil_scoped_acquire gil;
  const auto start_time = std::chrono::steady_clock::now();
  try {
    const py::tuple arguments = decode_arguments(task, context);
    check_netcdf_import();
    set_result(task, context, get_closure(context).call_function(arguments));
    if (context.staging_path != nullptr) {
      for (const int descriptor : output::list_writable_descriptors(context.staging_path))
        call_package("reprise._open_files", "release_descriptor", py::int_(descriptor));
    }
    check_views_released(task, arguments);
  } catch (const py::error_already_set& error) {
    throw Error(error.what());
  }
  std::atomic_ref(task.is_long)
      .store(std::chrono::steady_clock::now() - start_time > max_short_duration, std::memory_order_relaxed);
}

bool is_plain_value(PyObject* value) {
  return PyFloat_CheckExact(value) || PyLong_CheckExact(value) || PyUnicode_CheckExact(value) || PyBool_Check(value) ||
         value == Py_None;
}

class LaunchEncoder {
 public:
  LaunchEncoder(const Task& task, const py::args& arguments) : task_(task), bytes(task.parameters.size() + 1, '\0') {
    const std::size_t expected_count = std::ranges::count_if(task.parameters, takes_argument);
    if (arguments.size() != expected_count) {
      throw py::type_error("a launch of " + task.name + " takes " + std::to_string(expected_count) +
                           " arguments, not " + std::to_string(arguments.size()));
    }
    for (std::size_t index = 0, argument_index = 0; index < task.parameters.size(); ++index) {
      Parameter kind = task.parameters[index];
      if (takes_argument(kind)) kind = add_argument(index, PyTuple_GET_ITEM(arguments.ptr(), argument_index++));
      bytes[index] = static_cast<char>(kind);
    }
    if (values_.empty()) return;
    bytes[task.parameters.size()] = are_values_plain_ ? 0 : 1;
    py::object values = values_;
    if (!are_values_plain_) {
      const py::tuple encoded = call_package("reprise._values", "encode_arguments", values_);
      values = encoded[0];
      axis_orders = encoded[1];
    }
    bytes += std::string_view(py::bytes(steal_result(PyMarshal_WriteObjectToString(values.ptr(), marshal_version))));
  }

 private:
  Parameter add_argument(std::size_t index, py::handle argument) {
    const Parameter kind = task_.parameters[index];
    if (kind == Parameter::output_file) {
      const std::string previous_path =
          std::exchange(output_path, call_package("os", "fsencode", argument).cast<std::string>());
      if (!previous_path.empty() && previous_path != output_path)
        throw py::type_error("the task " + task_.name + " has several OutputFile parameters, but may have only one");
      if (output_path.empty()) throw py::value_error("the output path of " + task_.name + " is empty");
    } else if (const auto privilege = find_privilege(kind)) {
      py::detail::make_caster<PythonAccess> caster;
      if (!caster.load(argument, false)) {
        throw py::type_error("parameter " + std::to_string(index) + " of " + task_.name + " takes field[subset], not " +
                             Py_TYPE(argument.ptr())->tp_name);
      }
      const PythonAccess& access = caster;
      accesses.push_back({access.field.handle, access.subset, *privilege});
      append_id(*access.field.type);
    } else if (is_plain_value(argument.ptr())) {
      values_.append(argument);
    } else if (py::isinstance<PythonFuture>(argument)) {
      const auto& future = argument.cast<const PythonFuture&>();
      futures.push_back(&future.future);
      append_id(*future.type);
      return future.is_list ? Parameter::future_list : Parameter::future;
    } else {
      are_values_plain_ = false;
      values_.append(argument);
    }
    return kind;
  }

  void append_id(const ValueType& type) { bytes.append(reinterpret_cast<const char*>(&type.id), sizeof(type.id)); }

  const Task& task_;
  py::list values_;
  bool are_values_plain_ = true;

 public:
  /// A Parameter for each parameter, a flag for encoded values, the type ids and the values.
  std::string bytes;
  std::vector<DynamicAccess> accesses;
  std::vector<const DynamicFuture*> futures;
  std::string output_path;
  py::object axis_orders = py::none();
};

struct Condition {
  const PythonFuture* future = nullptr;
  double threshold = 0;
  std::vector<std::byte> default_result;
};

/// The runtime tests a value of an unknown type for nonzero bytes, which is right only for a single integer.
void check_predicate_type(const Task& task, const ValueType& type) {
  if (type.element.stored_scalar != ScalarType::none) return;
  if (std::string_view("iu").find(type.dtype.attr("kind").cast<char>()) != std::string_view::npos) return;
  throw py::type_error("the predicate of " + task.name + " has the dtype " +
                       std::string(py::str(static_cast<py::handle>(type.dtype))) +
                       ", but must be a truth value or numbers in native byte order");
}

Condition parse_condition(const Task& task, const py::kwargs& options) {
  Condition condition;
  for (const auto& [key, value] : options) {
    const auto name = key.cast<std::string>();
    if (name == "predicate" && py::isinstance<PythonFuture>(value)) {
      condition.future = value.cast<const PythonFuture*>();
      check_predicate_type(task, *condition.future->type);
    } else if (name == "threshold" && options.contains("predicate")) {
      condition.threshold = py::float_(py::reinterpret_borrow<py::object>(value));
    } else if (name == "default" && options.contains("predicate") && task.result_type != nullptr) {
      const py::array result = task.result_type->convert_values(value);
      std::ranges::copy(get_bytes(result), std::back_inserter(condition.default_result));
    } else {
      throw py::type_error("a launch of " + task.name + " cannot take this value of " + name +
                           "; its keywords are predicate, a future, and with that threshold and the default result");
    }
  }
  return condition;
}

}  // namespace

void prepare_netcdf_import() {
  if (is_python_task_running()) reprise_require_single_worker(netcdf_cause);
}

py::object launch_task(py::handle function, const py::args& arguments, DynamicLaunch launch,
                       const py::kwargs& options) {
  const Task& task = get_task(function);
  const LaunchEncoder encoder(task, arguments);
  launch.closure = Closure::create(function, encoder.axis_orders);
  const Condition condition = parse_condition(task, options);
  DynamicFuture result = call_runtime([&](Runtime& runtime, CallSite site) {
    std::optional<ElementType> result_type;
    if (task.result_type != nullptr) result_type = task.result_type->element;
    if (task.is_result_list) result_type->size = 0;
    std::vector<DynamicFuture> futures(encoder.futures.size());
    std::ranges::transform(encoder.futures, futures.begin(), [](const DynamicFuture* future) { return *future; });
    launch.accesses = encoder.accesses;
    launch.arguments = std::as_bytes(std::span(encoder.bytes));
    launch.futures = futures;
    launch.output_path = encoder.output_path;
    if (condition.future != nullptr) launch.predicate.emplace(condition.future->future, condition.threshold);
    launch.default_result = condition.default_result;
    void* user_data = const_cast<Task*>(&task);
    return runtime.launch_dynamic(
        task.radius ? runtime.define_splittable_task(task.name, invoke_task, {task.radius->first, task.radius->second},
                                                     user_data)
                    : runtime.define_task(task.name, invoke_task, user_data, result_type),
        launch, site);
  });
  if (task.result_type == nullptr) return py::none();
  return py::cast(PythonFuture(std::move(result), *task.result_type, task.is_result_list));
}

}  // namespace reprise::python
