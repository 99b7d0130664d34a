"""Bug: The run hangs if a process outside it reads a FIFO that the program has created.

The program writes more than the FIFO's capacity. With the opposite direction, the run must stop and name the FIFO.
Control: one node.
"""

from harness.processes import wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

ROW_COUNT = 100000


def check_scenario(scenario: Scenario) -> Verdict:
    model = scenario.build_program("empty_model.c")

    def run_with_peer(name: str, run_script: str, peer_script: str) -> tuple[int | None, str, str]:
        directory = scenario.create_directory(name)
        command = ["bash", "-ec", f"mkfifo rows; {run_script}; {model}"]
        run = scenario.start_run(f"--nodes {1 if scenario.is_control else 3} --workers 1", command, directory)
        wait_until((directory / "rows").exists, "the FIFO")
        peer = scenario.start_process(["bash", "-c", peer_script], directory).wait_for_exit(30)
        return run.wait_for_exit(30).status, peer.output.strip(), run.error

    reader_result = run_with_peer("reader", f"seq {ROW_COUNT} >rows", "wc -l <rows")
    status, _, error = run_with_peer("writer", "cat rows", "echo 1 >rows")
    is_writer_handled = status == 0 if scenario.is_control else status == 1 and "FIFO rows" in error
    return (
        reader_result[:2] == (0, str(ROW_COUNT)) and is_writer_handled,
        f"status 0 and {ROW_COUNT} rows, then an error that names the FIFO",
        f"{reader_result}, then status {status} and {error!r}",
    )


run_scenario(check_scenario)
