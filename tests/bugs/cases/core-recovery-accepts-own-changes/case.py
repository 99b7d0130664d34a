"""Bug: None. The comparison with the inputs of earlier epochs must not refuse the changes of the run itself.

Trigger: The run replaces and removes its inputs, and the user replaces the executable that a script starts. Node 2 is
then killed before the first checkpoint, on one machine and on separate disks.

Control: No node is killed.
"""

import os
import signal
from pathlib import Path

from harness.processes import wait_until
from harness.runs import Cluster, LocalRun, format_outcome
from harness.scenario import Scenario, find_agent, run_scenario
from harness.verdict import Verdict

INPUTS = {"restart.txt": "1\n", "state.txt": "20\n", "queue.txt": "300\n", "cache.txt": "0\n"}
OPTIONS = ["--checkpoint-interval", 0]


def check_recoveries(scenario: Scenario) -> Verdict:
    program = Path(scenario.build_program("model.cpp"))
    command = ["bash", "-c", '"$0"; echo done', program]
    marker = scenario.create_directory("direct") / "continue"
    os.environ["REPRISE_DIRECT_PATHS"] = str(marker)
    marker.touch()
    expected_lines, _ = scenario.run_reference(command, INPUTS)
    runs: list[LocalRun | Cluster] = [LocalRun(scenario, INPUTS), Cluster(scenario, 3, INPUTS)]
    failures = []
    for run in runs:
        marker.unlink()
        if isinstance(run, LocalRun):
            run.start_launcher(["--nodes", 3, *OPTIONS], command)
        else:
            run.start_nodes(OPTIONS, command)
        run.wait_for_line("step 5 ")
        content = program.read_bytes()
        program.unlink()
        program.write_bytes(content + b"\0")
        program.chmod(0o755)
        if isinstance(run, Cluster) and not scenario.is_control:
            run.kill_node(2)
        elif isinstance(run, LocalRun) and not scenario.is_control:
            os.kill(wait_until(lambda: find_agent(run.launcher, 2), "the agent of node 2"), signal.SIGKILL)
        marker.touch()
        status = run.wait_for_exit()
        if (status, run.read_lines()) != (0, expected_lines):
            failures.append(format_outcome(run, status, run.read_lines()[-2:]))
    return not failures, f"status 0 and the lines up to {expected_lines[-2:]}", failures


run_scenario(check_recoveries)
