# Python

## Arguments and garbage

Argument bytes are part of the digest. `pickle` memoizes by identity, and `marshal` from version 3 on depends on reference
counts, so equal values can give different bytes. Version 2 of `marshal` does not; arrays and containers become tagged tuples.

Destroying a field or a subset is part of the digest too, so only `destroy` does it. Releasing a future is not, but must happen
on the issuing thread, and the collector runs anywhere: the release waits for the next call.

A closure would see later values of the enclosing variables than a sequential run does, silently. Closures are refused.

## The GIL

`bindings/benchmark/issue_in_python.py`, 64 tiles of 8 doubles, in microseconds for each task. Single runs of about 1 s on a
loaded machine, so only large differences count.

| Version | Workers | Direct call | `launch` | `launch_index` |
| --- | --- | --- | --- | --- |
| First | 1 | 6.3 | 12.6 | 4.6 |
| First | 4 | 5.5 | 54.7 | 34.7 |
| Short tasks poll for their turn | 1 | 7.1 | 15.1 | 8.8 |
| Short tasks poll for their turn | 8 | 6.3 | 23.0 | 12.5 |

A plain `python3 program.py` has a worker on every core, so the second row was the default. Each release of the GIL woke another
worker. Limiting Python programs to one worker was not built: it would override `--workers`, and the compiled tasks of a mixed
program need theirs.

## State of a launch

Tasks lost NumPy's error state, and each decorated function or keyword default in a loop became a task type that was never
freed, and that `define_task` searched linearly. Both need something for each launch that is not equal on all nodes.

| Option | Result |
| --- | --- |
| The error state in the argument bytes | Changes the digest, so older runs would not resume. Cannot hold a callback |
| Intern functions by code, closure and defaults | A default such as `value=step` still leaks |
| A ring of task types that are reused | When one is reused depends on timing, and the trace dictionary must not |
| `DynamicLaunch::closure`, outside the digest and freed with the launch's record | Chosen. One task type for each name and signature |

NumPy 2 keeps the error state in a context variable, so the closure holds a copy of the context. NumPy 1 keeps it for each thread.

pybind11 before 2.12 reads a dtype's size from the layout of NumPy 1. Refusing that pair would have excluded Debian's build
with any current environment, so the module passes explicit strides and reads sizes through Python.
