#include "closure.hpp"

#include <mutex>
#include <vector>

namespace reprise::python {
namespace {

// The runtime may release closures after the static objects are destroyed.
auto& released_mutex = *new std::mutex;
auto& released_closures = *new std::vector<std::unique_ptr<const Closure>>;

/// Returns a copy of this thread's error state in NumPy 1, and null in NumPy 2.
py::object get_thread_error_state() {
  static const py::handle get_state = py::getattr(py::module_::import("numpy"), "geterrobj", py::handle()).release();
  return get_state ? steal_result(PySequence_List(get_state().ptr())) : py::object();
}

void set_thread_error_state(const py::object& state) {
  // Setting the default state again would make NumPy 1 ignore the states of other threads.
  if (!state || state.equal(get_thread_error_state())) return;
  py::module_::import("numpy").attr("seterrobj")(steal_result(PySequence_List(state.ptr())));
}

}  // namespace

Closure::Closure(py::handle function, py::object axis_orders)
    : function_(py::reinterpret_borrow<py::object>(function)),
      axis_orders_(std::move(axis_orders)),
      context_(steal_result(PyContext_CopyCurrent())),
      error_state_(get_thread_error_state()) {}

std::shared_ptr<const Closure> Closure::create(py::handle function, py::object axis_orders) {
  return {new Closure(function, std::move(axis_orders)), [](const Closure* closure) {
            const std::lock_guard lock(released_mutex);
            released_closures.emplace_back(closure);
          }};
}

void Closure::destroy_released() {
  std::vector<std::unique_ptr<const Closure>> closures;
  const std::lock_guard lock(released_mutex);
  closures.swap(released_closures);
}

py::object Closure::call_function(const py::tuple& arguments) const {
  const TaskStreamScope stream_scope(streams_);
  const py::object context = steal_result(PyContext_Copy(context_.ptr()));
  const py::object previous_state = get_thread_error_state();
  set_thread_error_state(error_state_);
  if (PyContext_Enter(context.ptr()) != 0) throw py::error_already_set();
  auto result = py::reinterpret_steal<py::object>(PyObject_Call(function_.ptr(), arguments.ptr(), nullptr));
  const std::exception_ptr error = result ? nullptr : std::make_exception_ptr(py::error_already_set());
  if (PyContext_Exit(context.ptr()) != 0) throw py::error_already_set();
  set_thread_error_state(previous_state);
  if (error) std::rethrow_exception(error);
  stream_scope.check_restored();
  return result;
}

}  // namespace reprise::python
