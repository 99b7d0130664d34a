#include "standard_streams.hpp"

#include <algorithm>
#include <string>

#include "../c/python_support.hpp"
#include "reprise/error.hpp"

namespace reprise::python {
namespace {

constexpr std::array stream_names{"stdout", "stderr"};

int running_task_count = 0;  ///< The GIL guards it.
thread_local bool is_in_task = false;
thread_local bool has_task_assigned = false;

py::handle get_system_variables() {
  static const py::handle variables = PyModule_GetDict(py::module_::import("sys").ptr());
  return variables;
}

bool are_present(const StandardStreams& streams) {
  return std::ranges::equal(streams, get_standard_streams(),
                            [](const py::object& left, const py::object& right) { return left.is(right); });
}

void prepare_assignment(const std::string& name) {
  if (running_task_count == 0) return;
  if (reprise_is_in_program()) {
    reprise_require_synchronous_launches(("the program assigns sys." + name + " while a task runs").c_str());
    return;
  }
  has_task_assigned = is_in_task;
  const std::string cause = "a task, or a thread that may work for one, assigns sys." + name;
  reprise_require_single_worker(cause.c_str());
  // The program may have passed work to another thread since the launch.
  if (py::module_::import("threading").attr("active_count")().cast<int>() > 1)
    reprise_require_synchronous_launches(cause.c_str());
}

/// Raises AttributeError in place of a KeyError.
py::object call_variables(py::handle module, const char* method, const char* name) {
  const auto variables = py::reinterpret_borrow<py::dict>(PyModule_GetDict(module.ptr()));
  if (!variables.contains(name)) throw py::attribute_error(name);
  return variables.attr(method)(name);
}

/// Acts as the plain attribute `name` of each module.
py::object create_property(const char* name) {
  return py::handle(reinterpret_cast<PyObject*>(&PyProperty_Type))(
      py::cpp_function([name](py::handle module) { return call_variables(module, "get", name); }),
      py::cpp_function([name](py::handle module, py::handle stream) {
        const py::handle variables = PyModule_GetDict(module.ptr());
        if (variables.is(get_system_variables())) prepare_assignment(name);
        variables[name] = stream;
      }),
      py::cpp_function([name](py::handle module) { call_variables(module, "pop", name); }));
}

}  // namespace

StandardStreams get_standard_streams() {
  static const std::array<py::handle, 2> keys{PyUnicode_InternFromString(stream_names[0]),
                                              PyUnicode_InternFromString(stream_names[1])};
  StandardStreams streams;
  std::ranges::transform(keys, streams.begin(), [](py::handle key) {
    return py::reinterpret_borrow<py::object>(PyDict_GetItem(get_system_variables().ptr(), key.ptr()));
  });
  return streams;
}

// The properties belong to the class of all modules, since importlib and others take type(sys) for that class. It is
// immutable, so this changes the dictionary behind its proxy.
void watch_stream_assignments() {
  const py::object proxy = py::handle(reinterpret_cast<PyObject*>(&PyModule_Type)).attr("__dict__");
  const py::object attributes = py::list(py::module_::import("gc").attr("get_referents")(proxy))[0];
  for (const char* name : stream_names) attributes[name] = create_property(name);
  PyType_Modified(&PyModule_Type);
}

TaskStreamScope::TaskStreamScope(const StandardStreams& launch_streams) : launch_streams_(launch_streams) {
  if (!are_present(launch_streams))
    reprise_require_synchronous_launches("the program has assigned sys.stdout or sys.stderr since a task's launch");
  ++running_task_count;
  is_in_task = true;
  has_task_assigned = false;
}

TaskStreamScope::~TaskStreamScope() {
  --running_task_count;
  is_in_task = false;
}

void TaskStreamScope::check_restored() const {
  if (has_task_assigned && !are_present(launch_streams_)) {
    throw Error(
        "it has assigned sys.stdout or sys.stderr, which would affect only its node; restore the stream before the "
        "task returns, or assign it in the program");
  }
}

bool is_python_task_running() { return running_task_count != 0; }

}  // namespace reprise::python
