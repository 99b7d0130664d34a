# `fprintf` prints `Success` for `%m`, and is slow

Cases: layer-fprintf-clears-errno, layer-log-line-slows-launches. Found by a model tester of the part `layer`.

**Symptom.** A wrong message, and 300,000 steps with a log line took over 15 s instead of 0.2 s. Both came with the
detection of failed writes.

**Cause.** The wrapper cleared `errno` to detect a failure, and took every formatted text for one that may leave the
buffer.

**Fix.** It compares the stream's error indicator, and measures the text first.

**Tests.** The cases.

**Cost.** A text is formatted twice once the program has written a file: 0.43 s for those steps.
