# Spares from new failure domains got no copies

**Found by** a model acting as a tester of 0.7.0. The status called the loss of the first domain survivable, and that loss took all copies.
In a second case, machines without a domain name were not the third domain.

**Cause.** A program knows the domains and the machine count of the start of its epoch, and a spare joins without a new one. The count of domains ignored the nodes without a name.

**Fix.** The coordinator compares the constraints of the placement with those that the programs have. If they differ, it makes no claim, and starts a handover, whose repair
places all copies anew. Updating them inside the running programs would have needed a second repair path. Voters without a name count as a domain.

**Cost.** One handover for each new domain, and for each fourth added machine that stays a spare.

**Test.** `Bugs.members-joined-spares-get-no-copies`, `Bugs.members-unlabeled-domain-gets-no-copies`.
