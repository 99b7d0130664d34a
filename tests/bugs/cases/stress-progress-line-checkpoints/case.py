"""Bug: A progress line with `\\r` and about 95 kept checkpoints stop the run for good.

Trigger: the program prints `step ... done\\r` and names a checkpoint every 100 steps. `--keep-checkpoints 100` keeps
the same records.
"""


from harness.processes import wait_until
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_product(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    work = scenario.create_directory("work")

    def run_until_stalled(name, *options):
        """Returns the exit status, or None if etcd has refused the record and no checkpoint follows within 10 s."""
        process = scenario.start_process(
            [
                scenario.reprise,
                "run",
                "--nodes",
                "3",
                "--run-directory",
                "run",
                "--quiet",
                *options,
                "--",
                model,
                "newline" if scenario.is_control else "return",
            ],
            work,
            name,
        )
        wait_until(
            lambda: process.poll() is not None or "too large" in read_text(f"{name}.stderr"), "the end of the run", 60
        )
        return process.wait_for_exit(10).status

    exit_status = run_until_stalled("run")
    if exit_status == 0:
        is_complete = read_text("run.stdout").endswith("level 20000\n")
        return (
            is_complete,
            "status 0 after 200 named checkpoints",
            f"status 0, output {'complete' if is_complete else 'incomplete'}",
        )
    positions = [scenario.query_status(work / "run")["last_acknowledged_position"]]
    resume_status = run_until_stalled("resume", "--resume")
    positions.append(scenario.query_status(work / "run")["last_acknowledged_position"])
    return (
        False,
        "status 0 after 200 named checkpoints",
        f"a stall after {positions[0] // 300} checkpoints, and with --resume (status {resume_status}) after"
        f" {positions[1] // 300}: "
        + read_text("run.stderr").splitlines()[0].split(": ", 2)[-1].split(" ", 1)[-1],
    )


run_scenario(check_product)
