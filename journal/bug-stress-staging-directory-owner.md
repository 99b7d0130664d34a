# Another user could create the hidden staging directory

Cases: `stress-staging-directory-owner`. Found by a model tester of the part `stress`.

## How it showed

That user read an output with mode 0600, and owned the published file.

## Cause

`create_private_directory` accepted any existing entry, and so did the journal's link in the working directory.

## Fix

Both refuse an entry of another user. The staging directory is checked again once it holds an entry, since it cannot be
replaced from then on.

## Test

The case.

## Cost

Another user can still end the run in this way, with an error that names the directory.

## Rejected and left open

A comparison with the process's user alone would refuse every run on NFS with `root_squash`, CIFS or FAT. A different
owner is therefore compared with that of a new directory beside it.
