# Reading NetCDF, Zarr 3 and forcing

## Problem

`load_fields` read only Zarr 2, blocked, and took a checkpoint. A model needs a field at each step's time, from NetCDF files.
The options below were compared by reasoning. Only the chosen ones were built.

## netCDF beside the program's

| Option | Assessment |
| --- | --- |
| Link libnetcdf, and take `lock_library("netcdf")` | `main` and Python's netCDF4 take no lock. Every program would load about 40 more libraries, and a wheel has its own HDF5 |
| A private copy through `dlmopen` | A second libc in threads that it has not initialized. The sanitizers do not support it |
| A reader process for each node | **Chosen.** A crash on a corrupt file is an error message too. The values are copied once more, and a node's reads are serial |

The task opens the file, so the file layer records the input, and passes the descriptor. The reader forks once, because a child
process of the program would disable the jumps of loop state.

libnetcdf returns zeros beyond the end of a truncated classic file. The reader therefore reads the last value of each variable from
two mappings with different padding, and refuses the file if they differ.

Debian 12 has no C library for Zarr 3. Its metadata, and NetCDF's, are translated to those of format 2, so the checks, the pieces
and the wait log are shared. Only the shard index and CRC-32C are new code.

## Where the records live

| Option | Assessment |
| --- | --- |
| Three fields for each variable, loaded when the time passes a record | Which records they hold is state that a jump loses. The launches differ at each record, and checkpoints carry the records |
| The same, with a load in every step that usually does nothing | Its write privilege invalidates the copies of other nodes in every step |
| Caches in each process, behind one index launch | **Chosen.** The task is a function of the files and the time. Every node must see the files |

The time axis is read by the tasks too, and not by a wait. With the axis in the wait log, an extension could not use files that were added later.
The price is that a time outside the data ends the run instead of throwing in `main`. Each node also opened every file, until [the nodes shared one index](forcing-index-and-evidence.md).

A decoded chunk is shared by the tiles of a node and by the records in it. xarray's default chunks hold dozens of records.

## Land and staggering

An omitted tile gets no number, so placement, balancing and checkpoints needed no change. Empty tiles in their places were the alternative: they
would count in the first placement and run tasks. A staggered grid is derived from its grid, because the even split of `n + 1` points
has other cuts than that of `n` cells.

## The wind of `coastal`

The gridded stress follows the other terms of a step, where it needs no further halo exchange. It was first a task of its own, and the
explicit scheme [now applies it in its last substep](history-and-forcing-speed.md#the-stress-inside-the-solvers-task).
Each tile has the four corners of the wind's rectangles that it touches, which `load_forcing` fills through `indices` without a message.
