# A model hangs for ever at exit if its first `reprise_call_python` was not on the main thread

- Cases: bindings-embedded-python-thread-hangs-at-exit
- Finder: a model tester of the part `bindings`
- Trigger: `main` runs the whole model, from `reprise_initialize` to `reprise_finish`, in a `std::thread`, and joins it.
- Expected: Status 0.
- Got: The run never ends, prints no message, and SIGTERM did not stop it within 1 s.
- Cause, as the tester read it: `schedule_finalization` imports `threading` on the calling thread, whose thread state is never
  deleted. The static `InterpreterFinalizer` runs on the main thread, where `threading._shutdown` waits for the lock of that
  thread state.
- Fix: A regression of the fix of clients-embedded-python-unflushed. An interpreter that another thread has started is not
  finalized, so its unflushed files still lose their data.
- Test: `Bugs.bindings-embedded-python-thread-hangs-at-exit`
