// The process's runtime, and the handles that Python holds. Calls require the GIL.
#pragma once

#include "reprise/shared_runtime.hpp"
#include "value_type.hpp"

namespace reprise::python {

struct PythonField {
  Handle handle;
  const ValueType* type = nullptr;
};

struct PythonAccess {
  PythonField field;
  Handle subset;
};

/// The garbage collector may destroy this on any thread, so `future` is released only at the next call of the runtime.
struct PythonFuture {
  PythonFuture(DynamicFuture future, const ValueType& type, bool is_list)
      : future(std::move(future)), type(&type), is_list(is_list) {}
  PythonFuture(PythonFuture&&) = default;
  ~PythonFuture();

  DynamicFuture future;
  const ValueType* type;
  bool is_list;  ///< A value has any number of elements.
};

/// Creates the runtime, unless the process has one. Returns whether it did.
bool start_runtime();
/// Finishes and destroys the runtime, if start_runtime() has created it.
void finish_runtime();

/// Releases the GIL for one call of the runtime, so that tasks can run. Throws in a task and on other threads.
class RuntimeCall {
 public:
  RuntimeCall();
  ~RuntimeCall();
  RuntimeCall(const RuntimeCall&) = delete;
  RuntimeCall& operator=(const RuntimeCall&) = delete;

  Runtime& runtime;
  const CallSite site;  ///< The innermost Python frame outside this package.

 private:
  PyThreadState* thread_state_;
};

/// Returns `body(runtime, call site)`, which must not use Python objects.
template <class Body>
auto call_runtime(const Body& body) {
  const RuntimeCall call;
  return body(call.runtime, call.site);
}

}  // namespace reprise::python
