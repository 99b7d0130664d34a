#include "session.hpp"

#include <frameobject.h>
#include <unistd.h>

#include <memory>
#include <set>
#include <thread>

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
    if (!name.ends_with("/reprise/_runtime.py")) {
      auto entry = file_names.find(name);
      if (entry == file_names.end()) entry = file_names.emplace(name).first;
      return {entry->c_str(), static_cast<std::uint32_t>(PyFrame_GetLineNumber(pointer))};
    }
    frame = py::reinterpret_steal<py::object>(reinterpret_cast<PyObject*>(PyFrame_GetBack(pointer)));
  }
  return {"Python", 0};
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
  is_in_call = true;
  thread_state_ = PyEval_SaveThread();
}

RuntimeCall::~RuntimeCall() {
  PyEval_RestoreThread(thread_state_);
  is_in_call = false;
  Closure::destroy_released();
}

}  // namespace reprise::python
