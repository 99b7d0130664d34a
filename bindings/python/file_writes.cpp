#include "file_writes.hpp"

#include <pybind11/pybind11.h>

#include "reprise/input_file.hpp"

namespace reprise::python {
namespace {

namespace py = pybind11;

/// Returns -1 for a stream in memory, or a closed one.
int get_descriptor(void* file) {
  const int descriptor = PyObject_AsFileDescriptor(static_cast<PyObject*>(file));
  if (descriptor < 0) PyErr_Clear();
  return descriptor;
}

/// The classes are immutable. Replacing the C function also covers the bound methods that exist already.
template <int ClassIndex>
void watch_class(const char* class_name) {
  const py::object method = py::module_::import("io").attr(class_name).attr("write");
  if (!Py_IS_TYPE(method.ptr(), &PyMethodDescr_Type)) return;
  PyMethodDef& definition = *reinterpret_cast<PyMethodDescrObject*>(method.ptr())->d_method;
  if (definition.ml_flags != METH_O) return;
  static const PyCFunction write_data = definition.ml_meth;
  definition.ml_meth = [](PyObject* file, PyObject* data) {
    detail::report_buffered_write(file, get_descriptor);
    return write_data(file, data);
  };
}

}  // namespace

void watch_file_writes() {
  watch_class<0>("TextIOWrapper");
  watch_class<1>("BufferedWriter");
  watch_class<2>("BufferedRandom");
}

}  // namespace reprise::python
