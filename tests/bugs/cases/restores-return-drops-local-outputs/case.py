"""Bug: After a return to a later checkpoint, `reprise collect` omits outputs whose copies are deleted (status 0).

Trigger: no fault. Under `--output-location local` on separate disks, a run reaches step 27. It is resumed from step 10
and stopped after the checkpoint at step 15, and then resumed from step 25 to its end. The control omits the second run.
"""

import signal

from harness.branching import Model
from harness.processes import require, wait_until
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict

ARGUMENTS = "steps=30 name=5 file=1"
OPTIONS = ["--output-location", "local"]


def check_return(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    _, expected_files = model.run_reference(ARGUMENTS)
    command = model.format_command(ARGUMENTS)
    cluster = Cluster(scenario, 3)

    def interrupt_run(options: list[str], pause_step: int) -> None:
        cluster.start_nodes([*OPTIONS, *options], ["env", f"PAUSE_STEP={pause_step}", *command])
        wait_until(lambda: any("paused" in agent.error for agent in cluster.agents.values()), f"step {pause_step}")
        for agent in cluster.agents.values():
            agent.send_signal(signal.SIGINT)
        cluster.wait_for_exit()

    interrupt_run([], 27)
    if not scenario.is_control:
        interrupt_run(["--resume-from", "step-10"], 17)
    status = cluster.run_to_end([*OPTIONS, "--resume-from", "step-25"], ["env", "PAUSE_STEP=0", *command])
    require(status == 0, f"the last run failed: {cluster.read_error()}")
    status = cluster.collect_outputs()
    files = cluster.read_files(0)
    actual = f"collect has status {status}, {describe_difference(expected_files, files)}"
    return status == 0 and files == expected_files, "status 0, equal files", actual


run_scenario(check_return)
