"""Bug: A refused --resume erases the map from hosts to node indices, and the correct --resume then finds no
checkpoint.

Trigger: a stopped `reprise run --hostfile` on 4 hosts with their own disks. A `--resume` without `--hostfile` is
refused. Then `--resume` without the first host.
"""

import signal

from harness.machines import SshHosts
from harness.processes import require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("configurable_model.cpp")
    program = [model, "steps=500", "name=100", "print=50", "sleep=300"]
    expected = scenario.run_sequential([*program, "sleep=0"]).output.splitlines()[-1]
    names = ["alder", "birch", "cedar", "damson"]
    hosts = SshHosts(scenario, names + ["login"])
    first = hosts.start_launcher("login", names, "--", *program)
    wait_until(lambda: "step 150 " in first.output, "the line of step 150", 30)
    first.send_signal(signal.SIGTERM)
    require(first.wait_for_exit().status == 143, f"the first run did not stop: {first.describe_result()}")
    if not scenario.is_control:
        # The operator forgets --hostfile.
        refused = hosts.start_on_host(
            "login", scenario.reprise, "run", "--run-directory", "run", "--resume", "--", *program
        ).wait_for_exit()
        require(refused.status == 1, f"the command without --hostfile was not refused: {refused.describe_result()}")
    resumed = hosts.start_launcher("login", names[1:], "--resume", "--", *program).wait_for_exit(40)
    return (
        resumed.status == 0 and resumed.output.splitlines()[-1:] == [expected],
        f"status 0 and {expected!r}",
        resumed.describe_result(),
    )


run_scenario(run_steps)
