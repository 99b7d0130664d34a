# A run over ssh ignored the launcher's umask

Case: sites-ssh-ignores-umask. Found by a model tester of the part `sites`. It fails on 0.4.0 too.

**Symptom.** After `umask 077`, all users could read the outputs and the checkpoints.

**Cause.** The agents kept the umask of sshd's session.

**Fix.** The setup request has the umask. It also has the stack limit, which was lost in the same way. A host keeps a higher limit of its own, on which a program may already depend.

**Cost.** Two members in that request.
