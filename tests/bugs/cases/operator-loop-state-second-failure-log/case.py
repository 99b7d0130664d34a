"""Bug: With loop state and an appended log, the second machine failure ends the run, and --resume is refused.

Trigger: 5 machines with separate disks, `register_loop_state`, and a loop that appends to a new `log.txt`. Machine
0 crashes, and the run recovers. Later any other node crashes. The log did not exist on any machine before the run,
so this is not known bug 2.2.
"""

import signal

from harness.machines import LoopbackMachines
from harness.processes import wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("configurable_model.cpp")
    program = [model, "steps=900", "name=100", "log=10", "sleep=300", "loop=0" if scenario.is_control else "loop=1"]
    expected = scenario.run_sequential([*program, "sleep=0"]).output
    expected_log = (scenario.directory / "reference/log.txt").read_text()
    machines = LoopbackMachines(scenario, 5)

    def read_logs():
        return [(disk / "log.txt").read_text() if (disk / "log.txt").exists() else "" for disk in machines.disks]

    nodes = machines.start_commands("node", "--", *program)
    wait_until(lambda: "step 220 " in read_logs()[0], "step 220 on machine 0", 30)
    nodes[0].send_signal(signal.SIGKILL)
    wait_until(lambda: any("step 430 " in log for log in read_logs()[1:]), "step 430 on another machine", 30)
    victim = next(index for index in range(1, 5) if read_logs()[index] == "")
    nodes[victim].send_signal(signal.SIGKILL)
    survivors = [node for index, node in enumerate(nodes) if index not in (0, victim)]
    statuses = wait_for_all(survivors, 40)
    output = "".join(node.output for node in survivors)
    is_correct = statuses == [0] * 3 and output == expected and expected_log in read_logs()
    return (
        is_correct,
        f"status 0, {expected.split()} and the complete log",
        f"{survivors[-1].describe_result()}, complete log: {expected_log in read_logs()}",
    )


run_scenario(run_steps)
