// sys.stdout and sys.stderr belong to the process, so their assignment must not overlap with a task of another thread.
#pragma once

#include <array>

#include "value_type.hpp"

namespace reprise::python {

/// sys.stdout and sys.stderr. One that the program has deleted is null.
using StandardStreams = std::array<py::object, 2>;

StandardStreams get_standard_streams();

/// From now on, an assignment during a task restarts the run in a mode in which nothing else runs meanwhile.
void watch_stream_assignments();

/// Exists while a Python task runs. Calls require the GIL.
class TaskStreamScope {
 public:
  /// Restarts the run with synchronous launches unless the streams are still `launch_streams`, which must outlive this.
  explicit TaskStreamScope(const StandardStreams& launch_streams);
  TaskStreamScope(const TaskStreamScope&) = delete;
  ~TaskStreamScope();

  /// Throws if the task has assigned a stream and not restored it.
  void check_restored() const;

 private:
  const StandardStreams& launch_streams_;
};

/// Whether any thread is in a Python task.
bool is_python_task_running();

}  // namespace reprise::python
