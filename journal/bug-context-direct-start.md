# Started without `reprise`, a task reads what the program writes after its launch

- Case: context-direct-start
- Finder: the model that fixed a related bug noted it as a remainder
- Cause: A direct start has no file server, so nothing keeps the version of a launch.
- Fix: A direct start runs sequentially; see task-reads.md. The entries below are from an earlier attempt.
- Rejected: Synchronous launches would be exact, but without the preloaded library nothing tells which programs need them. Every direct start
  would lose the parallelism between its launches.
- Attempt: They pass the case. But 80 single launches of 20 ms on 8 tiles then take 1.65 s instead of 0.22 s, and no launch is replayed with
  another, so no splittable task runs on strips. That is why Python.ModuleWorksInOneProcess fails, in
  `test_tasks_pass_a_work_array_with_its_margin`. The test is right.
- No narrower rule is exact: any task may open a file or call `getenv`, and the program's change must wait before it happens. Only
  interception shows either. A library that Python loads cannot interpose, and a direct start has no agent that could restart it.
