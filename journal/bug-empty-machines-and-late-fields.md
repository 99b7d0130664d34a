# Machines stayed empty when the fields outgrew the others

**Found by** a model acting as a tester. On 8 machines of which 4 had steal time, a field of 2,000 MB that was created in step 3,000 left 495 MB on four nodes and 6 MB on the others.

**Cause.** `StealPolicy` applied its limit of 128 MB for each worker only to a new selection, and kept the present one unless another was predicted to be 12% faster.

**Fix.** A selection ends once the fields need 1.5 times its nodes. Without that margin, slowly growing fields would cause a partition for each further node, and a node that the
`SlowdownDetector` has emptied would get its tiles back at once. The tester's run now has 255 to 278 MB on each node.

**What remains.** The new field is first allocated on the selected nodes, and moves seconds later. Avoiding that peak needs a migration within `create_field`, which was not tried.

**Test.** `PlacementPlanner.UsesTheEmptyMachinesOnceTheFieldsNeedThem`.
