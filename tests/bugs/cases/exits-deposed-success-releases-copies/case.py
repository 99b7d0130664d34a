"""Bug: A coordinator whose success is withdrawn removes the copies of the outputs, so its successor restores none.

The run ends with status 0, and the machine of the last rank 0 has the program's summary but no output.

Trigger: `reprise run --checkpoint-directory` on 3 hosts with separate disks. Rank 0 is the last to exit, and loses the
data network a second before that. The others recover, with a set-up of 8 s.

Control: Rank 0 does not reach its end, so it reports no success.
"""

import os
import time

from harness.processes import require, wait_for_other_exits, wait_until
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.trees import read_tree
from harness.verdict import Verdict

OUTPUT_COUNT = 20


def check_outputs(scenario: Scenario) -> Verdict:
    marker = scenario.create_directory("direct") / "exit"
    os.environ["REPRISE_DIRECT_PATHS"] = str(marker.parent)
    command = [scenario.build_program("model.cpp"), marker]
    checkpoint_directory = scenario.create_directory("checkpoints")
    scenario.enter_directory("work")
    site = Site(scenario, 3)
    options = ["--interface", "eth1", "--workers", 1, "--checkpoint-directory", checkpoint_directory]
    run = site.start_launcher("login", site.names, *options, "--", *command)
    wait_until((site.disks["wave1"] / "summary.txt").exists, "the summary", 90)
    wait_for_other_exits(command[0])
    site.run_on_host("wave1", "ip link set eth1 down")
    time.sleep(1)  # The launcher waits only 2 s for the next epoch.
    if not scenario.is_control:
        marker.touch()
    require(run.wait_for_exit(90).status == 0, f"the run failed: {run.describe_result()}")
    host = next(node["host"] for node in site.read_status()["nodes"] if node["rank"] == 0)
    output_count = sum(name.startswith("out/step-") for name in read_tree(site.disks[host]))
    return output_count == OUTPUT_COUNT, f"{OUTPUT_COUNT} outputs on the host of rank 0", f"{output_count} on {host}"


run_scenario(check_outputs)
