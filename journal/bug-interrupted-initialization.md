# An interrupted `network init` failed on every later run

Found by an independent tester (a model).

## How it showed

One run was interrupted after signing, and 6 peers restarted. Each later run failed.

## Cause

The saved descriptor names processes. A holder that restarts before it receives the descriptor never counts, and the key
signed no other.

## Fix

If the installation fails, the original directory asks for a replacement in a higher generation, without a loss. The
peer proposes one only if the descriptor has no successor, 6 holders answer as unsynced later processes, no holder has
an entry, and every holder answers or has stopped.

## Cost

The run first waits for the installation's timeout.

## Test

`operator_mistakes::only_the_original_directory_initializes_and_does_so_after_an_interrupted_run`.
