# A repeated output gets the mode of a file that `main` creates there later

Case: listings-repeated-output-takes-later-mode, which is expected to fail. Found by a model tester of the part `listings`. 0.4.0 has it too.

**Cause, by reading.** An output inherits the mode of the real file that it replaces, which here is that of the failed epoch.

**Fix.** None was attempted.
