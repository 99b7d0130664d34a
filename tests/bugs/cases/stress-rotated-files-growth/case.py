"""Bug: Each agent grows by 2 KB for every file that `main` has created and removed again.

Trigger: `main` writes `restart-STEP` in each step, and removes the one of three steps before. Only three files ever
exist.
"""


from harness.processes import run_checked, wait_until
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_product(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    work = scenario.create_directory("work")
    # Without a journal, ext4 scans the recently deleted inodes for each new file.
    run_checked("mount", "-t", "tmpfs", "tmpfs", work)
    scenario.start_process(
        [
            scenario.reprise,
            "run",
            "--run-directory",
            "run",
            "--quiet",
            "--",
            model,
            "reuse" if scenario.is_control else "unique",
        ],
        work,
        "run",
    )
    samples = []
    for step, timeout_seconds in ((5000, 30), (30000, 70)):
        wait_until(lambda: f"step {step}\n" in read_text("run.stdout"), f"step {step}", timeout_seconds)
        samples.append(scenario.read_agent_bytes(work / "run"))
    growth = samples[1] - samples[0]
    return (
        growth < 8 << 20,
        "under 8 MiB of growth of the agent in 25,000 steps",
        f"{growth >> 20} MiB, or {growth // 25000} bytes for each step",
    )


run_scenario(check_product)
