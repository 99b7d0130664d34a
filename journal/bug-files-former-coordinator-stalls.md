# The whole run pauses for 30 s when a former coordinator rejoins

- Cases: files-former-coordinator-stalls
- Finder: a model tester of the part `files`
- Trigger: separate disks. `main` removes the restart file of three days ago. Node 0 fails, returns, and rejoins in a handover. In
  the control, node 3 does.
- Expected: no pause above 13 s (the control has 0.5 s).
- Got: a pause of 29.6 s without a message. By reading, it recurs in each new process of that node.
- Cause, as the tester read it: its own journal has an earlier writer, so it waits `claim_timeout_milliseconds` for a claim that
  never comes at the first use of an output from before the checkpoint (src/files/server/file_view.cpp:22, 366-370).
- Fix: none yet, and none was tried. The cases are expected to fail.
