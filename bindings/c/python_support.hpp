// Functions that libreprise exports for the Python module.
#pragma once

#include <cstddef>

#include "identity/program_identity.hpp"

/// Passes `size` bytes at `values` to ProgramIdentity::add_bound_values() for the next launch. A refusal fails the run
/// and throws reprise::Error.
extern "C" void reprise_declare_bound_values(const char* task_name, const char* values, std::size_t size);

/// Calls TaskCodeKeys::set_key().
extern "C" void reprise_declare_task_code(const char* task_name, const void* user_data, std::uint64_t key);

/// Calls ProgramIdentity::check_skipped_bound_values(). A refusal has the same effect.
extern "C" void reprise_check_skipped_bound_values(const reprise::BoundValues::ListValues& list_values);

/// Sets Frontend::holds_library_lock.
extern "C" void reprise_record_library_lock(bool is_held);

/// Whether this is the issuing thread, outside tasks.
extern "C" bool reprise_is_in_program();

// See runtime/task_order.hpp.
extern "C" void reprise_require_synchronous_launches(const char* cause);
extern "C" void reprise_require_single_worker(const char* cause);
