// The end of an embedded interpreter. It must follow the program's static destructors and atexit handlers, which may
// call Python, and precede those of the libraries that Python's objects need, such as HDF5. exit() calls the latter
// first, since they are registered later. So this file postpones them.
#include "interpreter_exit.hpp"

#include <dlfcn.h>
#include <link.h>
#include <pybind11/pybind11.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <memory>

#include "../c/process_exit.hpp"
#include "reprise/shared_runtime.hpp"

// The compiler declares the name __dso_handle itself, with another linkage, if a header has a static object.
[[gnu::visibility("hidden")]] extern void* reprise_dso_handle __asm__("__dso_handle");

namespace reprise::python {
namespace {

namespace py = pybind11;

using ExitFunction = void (*)(void*);
using RegisterFunction = int (*)(ExitFunction, void*, void*);

struct ExitHandler {
  ExitFunction function;
  void* argument;
  ExitHandler* next = nullptr;
};

enum class Stage : std::uint8_t { not_started, running, exiting, finalized };

std::atomic<Stage> stage = Stage::not_started;
/// False if the first __cxa_atexit in the search order is that of the C library, so that no handler can be postponed.
std::atomic<bool> is_interposed = false;
pid_t owner_pid = 0;
PyThreadState* first_thread_state = nullptr;
ExitHandler* first_postponed_handler = nullptr;
ExitHandler** postponed_list_end = &first_postponed_handler;

/// A forked child would repeat buffered output.
bool has_interpreter() { return getpid() == owner_pid && Py_IsInitialized() != 0; }

void finalize_interpreter() {
  if (!has_interpreter() || SharedRuntime::has_instance()) return;  // Another thread may still issue tasks.
  std::fflush(stdout);
  const PyGILState_STATE lock_state = PyGILState_Ensure();
  if (PyThreadState_Get() != first_thread_state) {
    // The module threading waits until the state of the thread that has imported it is cleared.
    if (py::reinterpret_steal<py::object>(reinterpret_cast<PyObject*>(PyThreadState_GetFrame(first_thread_state))))
      return PyGILState_Release(lock_state);
    PyThreadState_Clear(first_thread_state);
    PyThreadState_Delete(first_thread_state);  // Py_FinalizeEx() would clear it again, and use a freed lock.
  }
  Py_FinalizeEx();
  stage = Stage::finalized;
}

void begin_exit(void*) {
  if (stage == Stage::running) stage = Stage::exiting;
  if (!is_interposed) finalize_interpreter();
}

/// The dynamic loader calls this after the handlers of the program and of the libraries that link this one.
[[gnu::destructor]] void finish_exit() {
  finalize_interpreter();
  if (stage == Stage::exiting) stage = Stage::finalized;
  while (first_postponed_handler != nullptr) {
    const std::unique_ptr<ExitHandler> handler(std::exchange(first_postponed_handler, first_postponed_handler->next));
    handler->function(handler->argument);
  }
}

/// dlclose() calls it too.
void call_or_postpone_handler(void* address) {
  auto* handler = static_cast<ExitHandler*>(address);
  if (stage == Stage::exiting) {
    *std::exchange(postponed_list_end, &handler->next) = handler;
  } else {
    const std::unique_ptr<ExitHandler> owner(handler);
    handler->function(handler->argument);
  }
}

/// Unlike dladdr(), this does not wait for a dlopen() of another thread.
bool is_in_data_library(ExitFunction function) {
  const auto is_match = [](dl_phdr_info* library, std::size_t, void* address) -> int {
    const std::uintptr_t offset = reinterpret_cast<std::uintptr_t>(address) - library->dlpi_addr;
    return (std::strstr(library->dlpi_name, "/libhdf5") != nullptr ||
            std::strstr(library->dlpi_name, "/libnetcdf") != nullptr) &&
           std::any_of(library->dlpi_phdr, library->dlpi_phdr + library->dlpi_phnum,
                       [&](const ElfW(Phdr) & segment) { return offset - segment.p_vaddr < segment.p_memsz; });
  };
  return dl_iterate_phdr(is_match, reinterpret_cast<void*>(function)) != 0;
}

/// The model may initialize HDF5 and NetCDF before Python uses them.
bool may_python_need(ExitFunction function) {
  return (stage == Stage::running && Py_IsInitialized() != 0 && PyGILState_Check() != 0) ||
         is_in_data_library(function);
}

/// exit() destroys it before the thread-local object that finishes the runtime, and before it calls any handler.
struct MainThreadExit {
  MainThreadExit() = default;
  MainThreadExit(const MainThreadExit&) = delete;
  MainThreadExit& operator=(const MainThreadExit&) = delete;
  ~MainThreadExit() {
    if (has_interpreter() && SharedRuntime::has_instance()) run_python_handlers();
    std::atexit([] { begin_exit(nullptr); });
  }

  /// Python's threads and atexit handlers may still launch tasks.
  static void run_python_handlers() {
    std::fflush(stdout);
    const py::gil_scoped_acquire gil;
    for (const auto& [module, name] : {std::pair("threading", "_shutdown"), {"atexit", "_run_exitfuncs"}}) {
      try {
        py::module_::import(module).attr(name)();
      } catch (py::error_already_set& error) {
        error.discard_as_unraisable(name);
      }
    }
  }
};

void finish_tasks() {
  {
    const py::gil_scoped_release release;
    reprise_finish_at_exit();
  }
  // A task's function would keep the variables of its module alive, so their files would not be closed.
  const py::object module = py::module_::import("sys").attr("modules").attr("get")("reprise._reprise");
  if (!module.is_none()) module.attr("destroy_released_closures")();
}

}  // namespace

void schedule_finalization() {
  owner_pid = getpid();
  first_thread_state = PyThreadState_Get();
  std::atexit([] { begin_exit(nullptr); });
  stage = Stage::running;
  // At the end, this module waits for the thread that has imported it, which therefore must not be a worker.
  py::module_::import("threading");
  // The handler that is registered first runs last, so the others can still launch tasks.
  py::module_::import("atexit").attr("register")(py::cpp_function(&finish_tasks));
  if (gettid() == getpid()) {
    thread_local const MainThreadExit main_thread_exit;
  }
}

bool is_finalized() { return stage == Stage::finalized; }

}  // namespace reprise::python

using namespace reprise::python;

/// The __cxa_atexit of the preloaded library calls this too. A handler that is wrapped twice keeps its order.
extern "C" [[gnu::visibility("default")]] int reprise_register_exit_handler(RegisterFunction register_with_libc,
                                                                            ExitFunction function, void* argument,
                                                                            void* library) {
  is_interposed = true;
  // Only the executable and the runtime of a sanitizer, which may be starting, pass no library.
  if (library == nullptr || !may_python_need(function)) return register_with_libc(function, argument, library);
  auto* handler = new (std::nothrow) ExitHandler{function, argument};
  const int result = handler != nullptr ? register_with_libc(call_or_postpone_handler, handler, library) : -1;
  // Whichever thread calls exit(), this precedes the handler.
  return result != 0 ? result : register_with_libc(begin_exit, nullptr, &reprise_dso_handle);
}

// NOLINTNEXTLINE(*-identifier-naming,*-reserved-identifier)
extern "C" [[gnu::visibility("default")]] int __cxa_atexit(ExitFunction function, void* argument,
                                                           void* library) noexcept {
  // ThreadSanitizer calls this before it can handle the guard of a static variable.
  static constinit std::atomic<void*> address = nullptr;
  if (address == nullptr) address = dlsym(RTLD_NEXT, "__cxa_atexit");
  return reprise_register_exit_handler(reinterpret_cast<RegisterFunction>(address.load()), function, argument, library);
}
