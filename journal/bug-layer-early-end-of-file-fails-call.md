# About one file call in a million fails with EIO

Case: layer-early-end-of-file-fails-call. Found by a model developer, from one failure of numbers-close-races-with-open. Class 1, since a look-up
such as Python's `os.path.exists` takes the error for an absent file.

**Symptom.** A task's `OPEN` of an existing input gave "Input/output error", once in about a million opens on a loaded machine, with no message from the agent.

**Cause.** The file server sends its reply and closes the connection. For SOCK_SEQPACKET, Linux tests for a queued message and then for the end of the
connection, with no lock around both. If the send and the close fall in between, `recvmsg` returns 0 although the reply is queued. A plain C client and server
showed this 5 times in 7,117,898 exchanges, and a second `recv` got the reply each time.

**Fix.** `receive_reply` reads once more after a result of 0. The file calls, the program's join and a script's requests to its agent use it. The servers
are not affected, since their clients wait before they close. The case injects the early 0 with strace.

**Probably explained.** Two earlier runs under load ended with "the program exited with status 1" on one node and no cause. That message is this case's symptom
too, but those runs left no further evidence.

**Cost.** One more system call for a request to the agent that has no reply.
