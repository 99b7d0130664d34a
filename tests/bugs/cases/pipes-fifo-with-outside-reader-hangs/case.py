"""Bug: The run hangs if a process outside it reads a FIFO that the program has created.

In either direction, the run must stop and name the FIFO. Control: both ends are inside the run.
"""

from harness.processes import wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

ROW_COUNT = 100000
MESSAGE = "a process outside the run has opened the FIFO rows"


def check_scenario(scenario: Scenario) -> Verdict:
    model = scenario.build_program("empty_model.c")

    def run_with_peer(name: str, run_script: str, peer_script: str) -> tuple[int | None, bool, str]:
        directory = scenario.create_directory(name)
        inside_peer = f"{peer_script} & " if scenario.is_control else ""
        command = ["bash", "-ec", f"mkfifo rows; {inside_peer}{run_script}; wait; {model}"]
        run = scenario.start_run("--nodes 3 --workers 1", command, directory)
        if not scenario.is_control:
            wait_until((directory / "rows").exists, "the FIFO")
            scenario.start_process(["bash", "-c", peer_script], directory).wait_for_exit(30)
        return run.wait_for_exit(30).status, MESSAGE in run.error, run.output if scenario.is_control else ""

    expected = [(0, False, f"{ROW_COUNT}\n"), (0, False, "1\n")] if scenario.is_control else 2 * [(1, True, "")]
    actual = [
        run_with_peer("reader", f"seq {ROW_COUNT} >rows", "wc -l <rows"),
        run_with_peer("writer", "cat rows", "echo 1 >rows"),
    ]
    return actual == expected, expected, actual


run_scenario(check_scenario)
