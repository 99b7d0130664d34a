"""Bug: On XFS, a power loss empties a file that the run has read and appended to, with the previous job's durable
rows.

Trigger: `reprise run --nodes 3`, default settings, on XFS. `main` reads the previous job's synced `history.txt` and
appends to it. The run succeeds, and the machine loses power before the write-back.

In the control, the same program runs without the launcher, and the machine loses power at the same point.
"""


from harness.disk_image import DiskImage, crash_machine
from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

PREVIOUS_ROWS = "".join(f"{step} 1\n" for step in range(1000))


def check_history(scenario: Scenario) -> Verdict:
    model = scenario.build_program("continued_log.cpp", output="model")
    disk = DiskImage("disk", "xfs")
    case = disk.mount_point / "case"
    case.mkdir()
    (case / "history.txt").write_text(PREVIOUS_ROWS)
    disk.sync_files()
    command = [] if scenario.is_control else [scenario.reprise, "run", "--nodes", 3, "--run-directory", "../run", "--"]
    process = scenario.start_process([*command, model], name="first", cwd=case)
    require(process.poll(40) == 0, "the run failed")
    require(len(read_text(case / "history.txt").splitlines()) == 1200, "the run did not append 200 rows")
    crash_machine([process], [disk])
    text = read_text(case / "history.txt")
    return (
        text.startswith(PREVIOUS_ROWS),
        "history.txt to keep at least the previous job's 1000 rows",
        f"{len(text)} bytes and {text.count(chr(10))} rows",
    )


run_scenario(check_history)
