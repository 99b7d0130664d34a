"""Bug: --resume on fewer hosts ignores the commit record on a host that gets another index.

Trigger: `reprise run --hostfile` on 3 hosts with their own disks; SIGTERM; the first host gets an empty disk and
the second is missing. `--resume` on the first and the third, which holds a complete copy.
"""

import signal

from harness.machines import SshHosts
from harness.processes import require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("configurable_model.cpp")
    program = [model, "steps=500", "name=100", "file=20", "sleep=300"]
    expected = scenario.run_sequential([*program, "sleep=0"]).output
    names = ["alder", "birch", "cedar"]
    hosts = SshHosts(scenario, names + ["login"])
    first = hosts.start_launcher("login", names, "--", *program)
    wait_until(
        lambda: (hosts.disks["alder"] / "out/step-160.txt").exists(), "an output after the checkpoint step-100", 30
    )
    first.send_signal(signal.SIGTERM)
    require(first.wait_for_exit().status == 143, f"the first run did not stop: {first.describe_result()}")
    # Two disks are lost: alder returns with an empty one, and birch (in the control: cedar) stays away.
    hosts.erase_disk("alder")
    remaining_names = ["alder", "birch" if scenario.is_control else "cedar"]
    resumed = hosts.start_launcher("login", remaining_names, "--resume", "--", *program).wait_for_exit(40)
    return (
        resumed.status == 0 and resumed.output == expected,
        f"status 0 and {expected.split()}",
        resumed.describe_result(),
    )


run_scenario(run_steps)
