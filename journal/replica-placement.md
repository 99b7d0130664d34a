# Where the copies go

## Problem

A node sent its copies to the next two machines in rank order. Host lists are usually in rack order, so one rack held all three.
With machines 4, 5 and 6 of 12 destroyed, two of two runs formed an epoch and waited for ever, with the status `running` (R6).

## Options

The last column counts the sets of three machines out of 12 whose loss destroys some file, of 220 possible sets.

| Option | Adjacent losses survived | Fatal sets |
| --- | --- | --- |
| The next two machines | 2 | 12 |
| Random holders for each pack | 2, once there are enough packs | Up to 220 |
| A stride of a third, for each node by itself | About two thirds | 4, but 13 of 286 with 13 machines, where the strides do not close |
| Disjoint groups by index modulo a third, with the remainder in at most two groups (chosen) | About two thirds; a third in a group of four | 4, and 7 with 13 machines |

The figures are counted, not measured. Each node sends and receives three copies in all options but the random one.

## Groups alone were not enough

The first plan was only a new order of candidates. It misses three cases:

- Three active nodes and nine spares. All active nodes are within a quarter of the list.
- Repairs. Holders 0, 4 and 8 lose 0, and the repairing node may add 5. After the loss of 8 it may add 6.
- Files that never change, such as constant fields and outputs, keep the holders of 0.5.0 or of another host list.

So the requirement is a property of the holders, `Spread`: three machines, two failure domains, and more than a quarter of the list,
each as far as the live nodes allow. Writing, verifying and repairing all use it, and so does the acknowledgement of a commit record. The groups only order
the candidates. An old file gets a fourth copy, rarely a fifth, in the repair that begins each epoch. No format changed.

Positions are those of the host list and not ranks, since a spare takes the rank of a machine elsewhere. The list is a ring of machines,
because `--nodes` may go through the hosts twice.

## What is not required

- A checkpoint does not wait for a distant node that is slow or full. Three copies then suffice, and each later checkpoint tries again.
  Otherwise one paused spare would stop all checkpoints.
- A third failure domain, at first; journal/membership.md has the present rule. With domains of 100, 100 and 1 machines, the single one would hold a copy of everything. The groups
  are formed domain by domain, so they have three domains when the domains are of equal size.

## Failure domains

A node knows only its own label, from its option, its line of the host file or its Slurm step. A common table would have needed an exchange in
each of the five ways to start nodes. The label travels with the node's promise or its `Join` instead, and the epoch's history keeps it.
Labels do not replace the rule on adjacent machines, since a zone still consists of racks. One label on all nodes, as under a single switch, is ignored.

The status derives the survivable losses from the live nodes and the quorum, not from the holders of each file, which only the programs know.
It is silent until a checkpoint has been placed on those nodes, and names no rack or domain while the commit record says that a slow or full disk has diverted a copy.
