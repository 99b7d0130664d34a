# A background child that sleeps before it opens its file is killed, and the run succeeds without that file

- Case: background-child-killed-before-open, which is expected to fail. It fails on 3920f81 too
- Finder: the model that fixed a related bug noted it as a remainder
- Cause: At the end of the command, a process that neither computes nor has a file open for writing counts as idle.
- Fix: none. Idle processes must be ended, and `(sleep 5; echo done > file) &` looks the same as the monitor `while sleep 5; do ...; done &`
  until it has woken. Waiting for every sleeper would add 30 s to each run with a monitor, and could fail it in the middle of a write.
