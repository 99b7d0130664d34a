#include "session.hpp"

#include <frameobject.h>
#include <unistd.h>

#include <memory>
#include <set>
#include <thread>

#include "../c/python_support.hpp"
#include "closure.hpp"

namespace reprise::python {
namespace {

// The GIL guards these. They outlive the interpreter and the runtime's threads.
SharedRuntime* owned_runtime = nullptr;
pid_t owner_pid = 0;
std::thread::id issuing_thread;
bool is_in_call = false;
auto& released_futures = *new std::vector<DynamicFuture>;
auto& file_names = *new std::set<std::string, std::less<>>;

CallSite find_call_site() {
  auto frame = py::reinterpret_borrow<py::object>(reinterpret_cast<PyObject*>(PyEval_GetFrame()));
  while (frame) {
    auto* pointer = reinterpret_cast<PyFrameObject*>(frame.ptr());
    PyCodeObject* code = PyFrame_GetCode(pointer);
    Py_DECREF(code);  // The frame keeps it alive.
    const char* text = PyUnicode_AsUTF8(code->co_filename);
    if (text == nullptr) PyErr_Clear();
    const std::string_view name = text != nullptr ? text : "a file whose name is not UTF-8";
    if (!name.ends_with("/reprise/_runtime.py") && !name.ends_with("/reprise/_array_access.py")) {
      auto entry = file_names.find(name);
      if (entry == file_names.end()) entry = file_names.emplace(name).first;
      return {entry->c_str(), static_cast<std::uint32_t>(PyFrame_GetLineNumber(pointer))};
    }
    frame = py::reinterpret_steal<py::object>(reinterpret_cast<PyObject*>(PyFrame_GetBack(pointer)));
  }
  return {"Python", 0};
}

/// h5py holds its global lock during a callback, such as that of Group.visit().
bool holds_h5py_lock() {
  static const py::handle module_name = PyUnicode_InternFromString("h5py._objects");
  const py::handle module = PyDict_GetItem(PyImport_GetModuleDict(), module_name.ptr());
  if (!module) return false;
  const py::object is_owned = py::getattr(py::getattr(module, "phil", py::none()), "_is_owned", py::none());
  return !is_owned.is_none() && is_owned().ptr() == Py_True;
}

Runtime& begin_call() {
  if (is_in_call || std::this_thread::get_id() != issuing_thread) {
    throw Error("neither a task nor another thread than the one that created the runtime may call it");
  }
  Runtime& runtime = SharedRuntime::get_instance();
  released_futures.clear();
  return runtime;
}

}  // namespace

PythonFuture::~PythonFuture() {
  if (!future.is_empty()) released_futures.push_back(std::move(future));
}

bool start_runtime() {
  if (is_in_call) throw Error("a task must not create a runtime");
  if (owned_runtime == nullptr) issuing_thread = std::this_thread::get_id();
  if (SharedRuntime::has_instance()) return false;
  const py::gil_scoped_release release;
  owned_runtime = new SharedRuntime;
  owner_pid = getpid();
  return true;
}

void finish_runtime() {
  // In a compiled program, exit() may have finished the runtime already.
  if (owned_runtime == nullptr || getpid() != owner_pid || !SharedRuntime::has_instance()) return;
  call_runtime([](Runtime& runtime, CallSite) {
    const std::unique_ptr<SharedRuntime> owner(std::exchange(owned_runtime, nullptr));
    runtime.finish();
  });
}

RuntimeCall::RuntimeCall() : runtime(begin_call()), site(find_call_site()) {
  reprise_record_library_lock(holds_h5py_lock());
  is_in_call = true;
  thread_state_ = PyEval_SaveThread();
}

RuntimeCall::~RuntimeCall() {
  PyEval_RestoreThread(thread_state_);
  is_in_call = false;
  reprise_record_library_lock(false);
  Closure::destroy_released();
}

}  // namespace reprise::python
