#pragma once

#include <cstddef>

/// Passes `size` bytes at `values` to ProgramIdentity::add_bound_values() for the next launch. A refusal fails the run
/// and throws reprise::Error. It is exported for the Python module.
extern "C" void reprise_declare_bound_values(const char* task_name, const char* values, std::size_t size);
