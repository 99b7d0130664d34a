#pragma once

#include <string_view>

#include "reprise/error.hpp"

namespace reprise {

/// Records `path` as an input, as opening it does, but also in a system directory, and so that no option accepts a
/// change to it. Throws Error unless it is a regular file. Thread-safe, and allowed in a task.
void declare_input_file(std::string_view path);

namespace detail {

/// A file call of the program may run tasks while it waits for an output. An interpreter whose lock the tasks need sets
/// `release_lock`, whose result is passed to `acquire_lock` after the wait.
void set_interpreter_lock(void* (*release_lock)(), void (*acquire_lock)(void*));

/// An interpreter calls this before it adds data to the buffer of `file`. In a task, it ends the run if code outside
/// tasks has opened the descriptor `get_descriptor(file)`.
void report_buffered_write(void* file, int (*get_descriptor)(void*));

}  // namespace detail
}  // namespace reprise
