"""Bug: On a shared file system with machine-local locks, `reprise node --overwrite` deletes its own nodes' directories.

Trigger: Three machines share a run directory through a file system whose locks are local to each mount, as with
Lustre's `localflock` or NFS's `nolock`. Here each machine has a bindfs mount. A run ends, and the next one is started
with --overwrite. No fault. In the control, all nodes use one bindfs mount, and so see each other's locks.
"""

from pathlib import Path

from harness.processes import require, run_checked, wait_for_all
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def run_steps(scenario: Scenario) -> Verdict:
    program = [scenario.build_program("configurable_model.cpp"), "steps=100", "name=50"]
    expected = scenario.run_sequential([*program, "seed=2"]).output
    server_directory = scenario.create_directory("server")
    for index in range(3):
        mount_point = scenario.create_directory(f"mount-{index}")
        if scenario.is_control and index != 0:
            run_checked("mount", "--bind", "mount-0", mount_point)
        else:
            run_checked("bindfs", "-o", "attr_timeout=0,entry_timeout=0", server_directory, mount_point)
    scenario.enter_directory("case")
    options = ["--run-directory", scenario.directory / "mount-{index}/run", "--quiet", "--workers", 1]
    nodes = scenario.start_nodes(3, *options, "--", *program, "seed=1")
    require(wait_for_all(nodes) == [0] * 3, f"the first run failed: {nodes[0].describe_result()}")
    nodes = scenario.start_nodes(3, *options, "--overwrite", "--", *program, "seed=2")
    statuses = wait_for_all(nodes, 40)
    output = "".join(node.output for node in nodes)
    for node in nodes:
        print(node.error[:600])
    names = sorted(path.name for path in Path(server_directory, "run").glob("node-*"))
    return (
        select_outcome(statuses == [0] * 3 and output == expected, 1 in statuses),
        f"status 0 on all nodes and {expected!r}",
        f"statuses {statuses}, {output!r} and the directories {names}",
    )


run_scenario(run_steps)
