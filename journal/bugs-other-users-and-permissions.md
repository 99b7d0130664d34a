# Files of other users could not be replaced, or were trusted

The layer assumed that the user owns the files and their directories.

## A run over ssh ignored the launcher's umask

Case: sites-ssh-ignores-umask. Found by a model tester of the part `sites`. It fails on 0.4.0 too.

**Symptom.** After `umask 077`, all users could read the outputs and the checkpoints.

**Cause.** The agents kept the umask of sshd's session.

**Fix.** The setup request has the umask. It also has the stack limit, which was lost in the same way. A host keeps a higher limit of its own, on which a program may already depend.

**Cost.** Two members in that request.

## Another user's idle connections stalled a run

Cases: `stress-file-server-idle-connections`. Found by a model tester of the part `stress`.

### How it showed

The agent ran out of descriptors, and the run made no progress.

### Cause

Credentials were checked only when a request arrived. Any idle connection also suspended the server's maintenance.

### Fix

The server checks credentials when it accepts, and maintenance no longer depends on the connections.

### Test

The case.

### Cost

None.

## A writable file in an unwritable directory could not be updated

Cases: `stress-foreign-directory-append`, `specs-update-in-foreign-directory`. Found by a model tester of the part
`stress`.

### How it showed

After the program had read the file, its `open` for writing failed on rank 0 alone, and the rows were lost.

### Cause

A file that has been read is replaced by a copy, since other nodes may be reading its inode. That needs permission on
the directory, and the failure became the result of the program's call.

### Fix

Every process reads such a file from a private copy, so rank 0 can write in place. Any other failure to make the copy
stops the run.

### Test

The cases, which run as an ordinary user.

### Cost

One copy on each node of every writable input in such a directory.

### Rejected and left open

Open: above 64 MiB, with several hard links, or after a recovery, the write stops the run with the file's name. Copying
large inputs that are only read would slow down runs that work.

## A file that cannot be replaced prevented every recovery

Cases: `stress-foreign-directory-recovery`. Found by a model tester of the part `stress`.

### How it showed

A run that appended to a colleague's file in a sticky directory ended at the first failure, and could not be resumed.

### Cause

The installation always renamed a new inode over the path.

### Fix

Such a file is rewritten in place if the earlier writer has certainly ended: it was this node's program, or the run is
resumed. Otherwise the run stops, names the file and says to resume.

### Test

The case.

### Cost

That stop after the loss of rank 0's node. A paused writer's descriptor could otherwise change the file later.

## Another user could plant the hidden name of a new file

Cases: `stress-predictable-temporary-name`. Found by a model tester of the part `stress`.

### How it showed

In a sticky directory, a symbolic link at `.reprise-new-*` made the run truncate an unrelated file and lose its own.

### Cause

The name was predictable, the failure of its removal was ignored, and it was opened without `O_EXCL`.

### Fix

Every hidden file and copy is created exclusively, and written through its descriptor. A name that is taken gets a
random suffix.

### Test

The case.

### Cost

None.

### Rejected and left open

A random name for every file would keep a later writer from removing what a failed one has left.

## Another user could create the hidden staging directory

Cases: `stress-staging-directory-owner`. Found by a model tester of the part `stress`.

### How it showed

That user read an output with mode 0600, and owned the published file.

### Cause

`create_private_directory` accepted any existing entry, and so did the journal's link in the working directory.

### Fix

Both refuse an entry of another user. The staging directory is checked again once it holds an entry, since it cannot be
replaced from then on.

### Test

The case.

### Cost

Another user can still end the run in this way, with an error that names the directory.

### Rejected and left open

A comparison with the process's user alone would refuse every run on NFS with `root_squash`, CIFS or FAT. A different
owner is therefore compared with that of a new directory beside it.
