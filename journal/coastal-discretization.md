# Coastal model: discretization

## Problem

The model has to be real physics, checked independently, with an explicit and a semi-implicit solver, wetting and
drying, and few message rounds. Both solvers should share one mesh layout and one tracer library.

## Options

Only the first was built; the others were rejected on paper.

| Option | Assessment |
| --- | --- |
| Cell-centred, first order, hydrostatic reconstruction | One ring of halo cells and one round per substep. Exactly well-balanced, and robust on dry land. Dissipative |
| The same with linear reconstruction | Second order, but two stages and two rings (or two rounds) per substep |
| Staggered normal velocities | The natural semi-implicit layout, but inconsistent on non-orthogonal meshes, which ADCIRC files are |
| Elevation on vertices | Accurate on any mesh, but tiles that refine themselves would have to agree on the owner of each vertex |

The first version stored edges; [coastal-speed.md](coastal-speed.md) says why it now stores the sides of cells.
An edge has the higher of the two beds, so a halo holds only elevation and velocity. Geometry is single precision.
The pressure term is written as a difference of depths, so the rounded normals need not close around a cell, and the
sphere needs no metric source term. The lake at rest is exact, not just small.

## What failed

**The semi-implicit velocities converged with order 0.7.** Relative errors in the quarter annulus:

| Triangles | 384 | 1,536 | 6,144 | 24,576 |
| --- | --- | --- | --- | --- |
| Velocity, first version | 20.1% | 15.6% | 9.6% | 5.8% |
| Velocity, with damping of normal jumps | 17.0% | 11.8% | 5.9% | 3.0% |
| Elevation, first version | 8.5% | 5.7% | 3.1% | 1.7% |
| Elevation, with damping | 9.5% | 6.2% | 3.2% | 1.6% |

My first guess was the 600 s cap on the step. It explains the first two columns only: the order stayed at 0.72 on the
finest pair. The explanation that fits is that the two-point gradient leaves an O(dx) zigzag in the elevation, which
cancels in the cell gradient in the interior of a regular mesh but not beside a boundary. The explicit flux damps this
by upwinding. Adding that term, limited to what is stable, gave order 0.97. A test of elevation alone would have passed.

**Thin films did not drain in the semi-implicit solver.** With the difference of reconstructed depths as the surface
slope, a film thinner than the bed step does not see the bed slope, and a beach kept 6% too much water at low tide. The
true difference of elevations brought that inside the 5% tolerance. I also expected whole tiles to dry again, as they do
with the explicit flux. They do not, and that is physical: against friction, the last millimetre takes longer than an
ebb to leave. The test asserts drying tiles for the explicit solver only.

**Wind set-up was 5% low** with a linear friction of 2e-3 /s, chosen to shorten the test. The flux's diffusion of
elevation, c dx / 2, is then 7% of the physical g h / friction. The test now uses 5e-4 /s and runs longer.

## Cost of first order

On the Alaska mesh, total energy after 23.9 h is 2.05e16 J (explicit) and 2.54e16 J (implicit; 3.69e16 J before the
damping term). The mesh is under-resolved for these schemes. Second order is the next step for accuracy.

## Conjugate gradients

The Chronopoulos-Gear form has one blocking sum per iteration instead of two. The stopping test uses residual over area,
because the preconditioned norm weights cells by area and would ignore the small cells of an inlet. The new elevation is
rebuilt from edge transports, so conservation does not depend on the tolerance.
