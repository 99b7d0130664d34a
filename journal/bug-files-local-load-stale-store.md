# With `local`, rank 0 used whatever version its machine had

Cases: `files-local-load-stale-store`, `files-local-look-up-sees-old-version`. Found by a model tester of the part `files`.

## How it showed

`load_fields` loaded the previous job's store instead of the one just saved, and `stat` gave the size of an older
version, with status 0.

## Cause

A local output stays on the machine of its task, and a store exists only in parts. The view took any file at the path
for the declared version.

## Fix

Before a call on rank 0 uses a version, the file server asks the publisher for it. A thread of the publisher compares
the real file with the record, and delivers it from the copies if it differs. The call is retried until then.

## Test

The cases, and `TheCoordinatorFetchesTheLocalOutputsThatTheProgramUses`.

## Cost

Under `local`, rank 0 polls for requests every 5 ms, and gets every output that the program looks up or lists.

## Other attempts, and what remains

Serving the requests in the issuing thread's wait would leave out tasks and child processes. Nothing is fetched once the
runtime has ended.
