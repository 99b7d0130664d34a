"""Bug: A `--resume` on more nodes during a partition fails with "holds no acknowledged checkpoint" instead of waiting.

Trigger: `reprise run --hostfile` with a shared run directory on 2 nodes. `--resume` on 7 nodes, while the data
network of nodes 0 and 1 is cut for more than 30 s.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("configurable_model.cpp")
    result_line = scenario.run_sequential([model, "steps=200"]).output.splitlines()[-1]
    site = Site(scenario, 7, is_shared=True)
    options = ["--interface", "eth1", "--workers", 1]
    run = site.start_launcher(
        "login", site.names, "--nodes", 7 if scenario.is_control else 2, *options, "--", model, "steps=100", "request=1"
    ).wait_for_exit()
    require(run.status == 0, f"the first run failed: {run.describe_result()}")
    for name in site.names[:2]:
        site.filter_packets(name, "iifname eth1")
    run = site.start_launcher("login", site.names, *options, "--resume", "--", model, "steps=200")
    if run.poll(45) is None:  # Waiting for the absent nodes is correct.
        for name in site.names[:2]:
            site.remove_filter(name)
    run.wait_for_exit()
    return (
        run.status == 0 and run.output.splitlines()[-1] == result_line,
        "a run that waits or continues, and ends with status 0",
        (
            f"{run.describe_result()}, with the checkpoints"
            f" {[entry['name'] for entry in scenario.list_checkpoints('run')]}"
        ),
    )


run_scenario(run_steps)
