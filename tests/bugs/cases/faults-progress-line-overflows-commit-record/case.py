"""Bug: Promises: U4 (up to 1,000 named checkpoints, or `--keep-checkpoints` up to 1,000, are kept), B3/F1 (the run
finishes).

Trigger: plain use, default settings, no fault. The program prints a progress line that ends in '\\r' (or dots) and
keeps about 95 checkpoints
"""


from harness.processes import poll_until, require
from harness.scenario import Scenario, read_status, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

DAY_COUNT = 120
STALL_TIMEOUT_SECONDS = 30


def check_completion(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    launcher = scenario.start_reprise(
        "run",
        "--nodes",
        3,
        "--run-directory",
        "run",
        "--",
        model,
        DAY_COUNT,
        "newline" if scenario.is_control else "carriage-return",
        name="run",
    )
    position = 0
    for _ in range(DAY_COUNT * 2):
        if launcher.poll() is not None or not poll_until(
            lambda: launcher.poll() is not None or read_status("run")["last_acknowledged_position"] > position,
            STALL_TIMEOUT_SECONDS,
        ):
            break
        position = read_status("run")["last_acknowledged_position"]
    require(position > 0, "no checkpoint was acknowledged")
    messages = [line for line in read_text("run.stderr").splitlines() if "etcd" in line]
    state = f"no progress for {STALL_TIMEOUT_SECONDS} s" if launcher.poll() is None else f"status {launcher.poll()}"
    return (
        launcher.poll() == 0,
        f"status 0 after {DAY_COUNT} named checkpoints",
        f"{state} after {position // 800} named checkpoints {messages[-1:]}",
    )


run_scenario(check_completion)
