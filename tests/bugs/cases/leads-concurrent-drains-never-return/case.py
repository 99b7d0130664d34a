"""Bug: Of two concurrent `reprise drain` commands that together name all nodes, one never returns and is never refused.

Promise: M2. The same command is refused at once ("no node would remain") if it starts after the other has returned.
Trigger: `drain 0 1` and `drain 2 3` on a run of 4 nodes, at the same time. In the control, the second starts after the
first.
Cause: submit_request checks a request only against the first status (src/cli/membership_commands.cpp:62), and
MembershipChanger::handle_request (src/cluster/membership_changer.cpp:44) ignores it without a refusal.
"""

import os

from harness.processes import poll_until, wait_until
from harness.runs import LocalRun
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_drains(scenario: Scenario) -> Verdict:
    os.environ["REPRISE_DIRECT_PATHS"] = str(scenario.directory / "gate")
    run = LocalRun(scenario, {"seed.txt": "7\n"})
    run.start_launcher(
        ["--nodes", 4, "--checkpoint-interval", 0.5], [scenario.build_program("gated_model.cpp", "-DBUILD_NUMBER=1")]
    )
    wait_until(run.get_checkpoint_position, "the first checkpoint")
    drains = []
    for indices in ([0, 1], [2, 3]):
        drains.append(scenario.start_reprise("drain", "--run-directory", run.run_directory, *indices))
        if scenario.is_control:
            drains[-1].poll(20)
    poll_until(lambda: all(drain.poll() is not None for drain in drains), 40)
    statuses = [drain.poll() for drain in drains]
    is_right = None not in statuses and statuses.count(0) <= 1 and run.launcher.poll() is None
    return (
        is_right,
        "a refusal within 40 s, and a run that continues",
        f"{statuses}, {[drain.error[-90:] for drain in drains]}",
    )


run_scenario(check_drains)
