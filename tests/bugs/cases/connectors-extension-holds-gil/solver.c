// A Python extension module that uses the C API. Like those of f2py, Cython and pybind11, it keeps the GIL by default.
#include <Python.h>
#include <reprise/reprise.h>

static PyObject* compute_checksum(PyObject* module, PyObject* should_release_gil) {
  PyThreadState* state = should_release_gil == Py_True ? PyEval_SaveThread() : NULL;
  const uint64_t checksum = reprise_compute_checksum();  // Any blocking call does, such as reprise_wait.
  if (state != NULL) PyEval_RestoreThread(state);
  return PyLong_FromUnsignedLongLong(checksum);
}

static PyMethodDef methods[] = {{"compute_checksum", compute_checksum, METH_O, NULL}, {NULL, NULL, 0, NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "solver", NULL, -1, methods};

PyMODINIT_FUNC PyInit_solver(void) { return PyModule_Create(&definition); }
