# `drain` and `resize` never returned, or returned too early

**Found by** models acting as testers of 0.7.0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Of two drains that together name all nodes, one never returned. A command took another's refusal | One request file and one refusal file for all commands, and one check against the first status | Each command has an id, with its own files. It repeats its check until it has a result, and the launcher checks too |
| Two resizes undid each other | Each repeats its count | They take a lock on the run directory. Under `reprise node`, commands on machines with separate disks still race, until one sees its count |
| `resize` returned 0 without its spare, or waited for ever for a host with a read-only disk | It waited only for active nodes, and the launcher gave up only on errors before the agent's first reply | The launcher tracks the nodes that a resize has started, and answers once each has joined or failed. The agent tests its directory before it replies |
| `resize` started one node too few after a host was lost | It counted the launcher's slots | A removed, failing or unfit node is drained and replaced |
| `resize` beyond `ulimit -n` killed the run | The error passed through the launcher's loop | The count is compared with the limit first, and any later error refuses the request |
| After a drain, the launcher never gave up on its lost hosts | A drained node never counts as failed | It counts as unavailable |
| A host under a second name counted as a further machine, so the status claimed too much | Hosts were compared as text | The launcher gives a machine the first name that it has resolved to that address, also in the initial list. My first version used each machine's own resolution, and merged all machines that resolve their names to the address of a container bridge (`Bugs.departures-equal-own-addresses-merge-hosts`) |

Numbered requests in the committed state were the other option. They would survive the launcher, which ends the run anyway, and would need a
rule for when to forget a result. The repetition that the commands already had makes both unnecessary.

**Cost.** None for a run.

**Tests.** `Bugs.leads-concurrent-drains-never-return`, `Bugs.spares-concurrent-resizes-undo-each-other`, `Bugs.admin-resize-*`, `Bugs.members-resize-counts-lost-host`,
`Bugs.scale-resize-beyond-descriptors-kills-run`, `Bugs.members-launcher-never-gives-up-after-drain` and `Bugs.members-host-alias-counts-as-machine`.
