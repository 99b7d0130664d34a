"""Bug: A node that missed the end of the previous run cancels --overwrite, and the new run gives the old result.

Trigger: Five machines with their own disks run `reprise node --overwrite` for seed 1, and then for seed 2. Machine 4 is
paused shortly before the end of the first run, and continues 2 s after the others have started the second. The control
omits the pause.
"""

import shlex
import signal
import time
from pathlib import Path

from harness.processes import list_process_tree, send_signal, wait_for_all, wait_until
from harness.scenario import Scenario, list_loopback_hosts, read_status, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict, select_outcome

NODE_COUNT = 5


def run_steps(scenario: Scenario) -> Verdict:
    program = [scenario.build_program("random_model.cpp")]
    first_result, expected = (scenario.run_sequential([*program, seed]).output for seed in (1, 2))
    scenario.enter_directory("case")
    scripts = []
    for index in range(NODE_COUNT):
        words = [scenario.reprise, "node", *scenario.get_node_arguments(list_loopback_hosts(NODE_COUNT), index)]
        words += ["--run-directory", f"disk-{index}", "--quiet", "--workers", "1", "--overwrite", "--", *program]
        command = f"{shlex.join(map(str, words))} $seed >>output-$seed 2>>error-$seed"
        script = f"for seed in 1 2; do {command}; echo $? >status-$seed-{index}; done"
        scripts.append(scenario.start_process(["bash", "-c", script]))
    wait_until(lambda: read_status("disk-0/node-0")["last_acknowledged_position"] >= 6400, "a checkpoint at step 400")
    paused_ids = [] if scenario.is_control else list_process_tree(scripts[4].pid)
    send_signal(paused_ids, signal.SIGSTOP)
    wait_until(lambda: all(Path(f"status-1-{index}").exists() for index in range(4)), "the end of the first run", 60)
    time.sleep(2)
    send_signal(paused_ids, signal.SIGCONT)
    wait_for_all(scripts[:4], 40)
    statuses = [read_text(f"status-2-{index}").strip() for index in range(4)]
    output = read_text("output-2")
    print(read_text("error-2")[:1500])
    return (
        select_outcome(statuses == ["0"] * 4 and output == expected, "0" not in statuses),
        f"status 0 and {expected!r} for seed 2",
        f"statuses {statuses} and {output!r}; seed 1 gives {first_result!r}",
    )


run_scenario(run_steps)
