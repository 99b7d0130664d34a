# Opening an output under `lock_library` deadlocked

Cases: `clients-library-lock-deadlock`, `specs-library-lock-deadlock`. Found by a model tester of the part `clients`.

## How it showed

The program followed the manual: it locked the library, and opened an earlier task's file. The run hung.

## Cause

The `open` waited for a task that needed the lock. With one worker, it ran that task in the middle of the library's
call.

## Fix

Outside tasks, `lock_library` first waits for the earlier outputs and for the node's released tasks.

## Test

The cases.

## Cost

That wait, in programs that declare outputs.
