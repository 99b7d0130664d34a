// libreprise_python: starts an interpreter inside a compiled program, and calls a Python library's functions.
#include <dlfcn.h>
#include <pybind11/pybind11.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>

#include "../c/process_exit.hpp"
#include "interpreter_exit.hpp"
#include "reprise/python.h"

namespace {

namespace py = pybind11;

void start_interpreter() {
  PyConfig config;
  PyConfig_InitPythonConfig(&config);
  config.install_signal_handlers = 0;
  config.configure_c_stdio = 0;
  config.buffered_stdio = 0;
  const char* environment = std::getenv("VIRTUAL_ENV");
  const std::string executable =
      environment != nullptr ? std::string(environment) + "/bin/python3" : REPRISE_PYTHON_EXECUTABLE;
  PyStatus status = PyConfig_SetBytesString(&config, &config.program_name, executable.c_str());
  if (PyStatus_Exception(status) == 0) status = Py_InitializeFromConfig(&config);
  PyConfig_Clear(&config);
  if (PyStatus_Exception(status) != 0) Py_ExitStatusException(status);

  Dl_info library{};
  dladdr(reinterpret_cast<void*>(&start_interpreter), &library);
  const auto site_directory = std::filesystem::path(library.dli_fname).parent_path() / REPRISE_LIBRARY_TO_SITE;
  py::module_::import("sys").attr("path").attr("append")(site_directory.string());
  reprise::python::schedule_finalization();
  PyEval_SaveThread();
}

}  // namespace

extern "C" __attribute__((visibility("default"))) void reprise_call_python(const char* function, int64_t argument) {
  if (reprise::python::is_finalized()) {
    std::fprintf(stderr,
                 "reprise: %s was called during exit(), after the Python interpreter had ended; call it before main "
                 "returns, or register it with Python's atexit\n",
                 function);
    std::fflush(nullptr);
    std::_Exit(1);
  }
  if (Py_IsInitialized() == 0) start_interpreter();
  std::fflush(stdout);
  {
    const py::gil_scoped_acquire gil;
    try {
      py::module_::import("pkgutil").attr("resolve_name")(function)(argument);
      return;
    } catch (const py::error_already_set& error) {
      std::fprintf(stderr, "reprise: the Python function %s failed: %s\n", function, error.what());
    }
  }
  reprise_record_python_exception();
  std::exit(1);  // Without the GIL, since this finishes the issued tasks.
}
