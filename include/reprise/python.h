// For a C or C++ program with a Python library. Link reprise::python. docs/python.md has an example.
#ifndef REPRISE_PYTHON_H
#define REPRISE_PYTHON_H

#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/// Calls the Python function "MODULE.NAME" with `argument`, such as a step number. In Python, reprise.Runtime() is this
/// program's runtime. The first call starts the interpreter. An exception ends the program with status 1.
void reprise_call_python(const char* function, int64_t argument);

#ifdef __cplusplus
}
#endif
#endif
