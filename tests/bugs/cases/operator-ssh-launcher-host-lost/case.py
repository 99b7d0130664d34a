"""Bug: After the loss of the launcher's host, --resume finds no checkpoint on the other hosts.

Trigger: `reprise run --hostfile` on 5 hosts with their own disks, started on the first of them. That host is lost.
`--resume` from the second, on the other 4.
"""

import signal

from harness.machines import SshHosts
from harness.processes import find_processes, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("configurable_model.cpp")
    program = [model, "steps=500", "name=100", "file=20", "sleep=300"]
    expected = scenario.run_sequential([*program, "sleep=0"]).output
    names = ["alder", "birch", "cedar", "damson", "elm"]
    hosts = SshHosts(scenario, names)
    # The host alder is lost. In the control, the launcher ran on birch, whose disk survives.
    first = hosts.start_launcher("birch" if scenario.is_control else "alder", names, "--", *program)
    wait_until(
        lambda: (hosts.disks["alder"] / "out/step-160.txt").exists(), "an output after the checkpoint step-100", 30
    )
    first.send_signal(signal.SIGKILL)
    first.wait_for_exit()
    wait_until(lambda: not find_processes(scenario.reprise) + find_processes(model), "the exit of the agents")
    resumed = hosts.start_launcher("birch", names[1:], "--resume", "--", *program).wait_for_exit(40)
    return (
        resumed.status == 0 and resumed.output == expected,
        f"status 0 and {expected.split()} on the 4 remaining hosts",
        resumed.describe_result(),
    )


run_scenario(run_steps)
