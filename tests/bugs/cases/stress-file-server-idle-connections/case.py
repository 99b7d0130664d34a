"""Bug: Idle connections of another user to the file server stall a run indefinitely.

Trigger: the second user connects to the agent's abstract socket (listed in /proc/net/unix) 4,200 times and sends
nothing. The run has `ulimit -Hn 4096`.
"""

import shutil
from pathlib import Path

from harness.runs import select_error
from harness.scenario import FIRST_USER_ID, SECOND_USER_ID, Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_product(scenario: Scenario) -> Verdict:
    scenario.share_installation()
    model = scenario.build_program("model.cpp")
    script = shutil.copy(scenario.source_directory / "second_user.py", scenario.directory)
    work = scenario.create_directory("work", FIRST_USER_ID, 0o700)
    process = scenario.start_process(
        [
            "prlimit",
            "--nofile=1024:4096",
            scenario.reprise,
            "run",
            "--nodes",
            "2",
            "--run-directory",
            "run",
            "--quiet",
            "--",
            model,
        ],
        work,
        "run",
        user_id=FIRST_USER_ID,
    )
    scenario.wait_for_checkpoint(work / "run")
    # Every user sees this name in /proc/net/unix. Reading it from the program selects the socket of this run.
    variables = Path(f"/proc/{scenario.query_status(work / 'run')['nodes'][0]['pid']}/environ").read_text().split("\0")
    socket_name = next(variable.split("=")[1] for variable in variables if variable.startswith("REPRISE_FILE_SERVER="))
    scenario.start_process(
        ["/usr/bin/python3", script, socket_name, 10 if scenario.is_control else 4200],
        scenario.directory,
        "client",
        user_id=SECOND_USER_ID,
    )
    exit_status = process.wait_for_exit(30).status
    print(read_text("run.stderr")[:2000], end="")
    line_count = sum(len(path.read_text().splitlines()) for path in work.glob("series-*"))
    return (
        exit_status == 0 and line_count == 100,
        "status 0 within 30 s and 100 lines",
        f"status {exit_status} and {line_count} lines: {select_error(read_text('run.stderr'))}",
    )


run_scenario(check_product)
