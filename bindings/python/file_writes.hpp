#pragma once

namespace reprise::python {

/// Python buffers what a task writes to a file object, so the file server would not learn that the data come from a
/// task. This makes the `write` method of the buffered classes tell it.
void watch_file_writes();

}  // namespace reprise::python
