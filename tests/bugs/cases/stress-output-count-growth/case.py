"""Bug: Every node's agent keeps up to 1 KB for each output path of the whole run.

Trigger: an index launch with `output/step-N/tile-{}.txt`, and any file operation of `main` (here a log). The script
skips the tasks by a predicate.
"""


from harness.processes import wait_until
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_product(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    work = scenario.create_directory("work")
    scenario.start_process(
        [
            scenario.reprise,
            "run",
            "--nodes",
            "2",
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
    for step, timeout_seconds in ((40, 30), (400, 70)):
        wait_until(lambda: f"step {step}\n" in read_text("run.stdout"), f"step {step}", timeout_seconds)
        samples.append(scenario.read_agent_bytes(work / "run", node_index=1))
    growth = samples[1] - samples[0]
    return (
        growth < 16 << 20,
        "under 16 MiB of growth of the agent of rank 1 for 180,000 output paths",
        f"{growth >> 20} MiB, or {growth // 180000} bytes for each path",
    )


run_scenario(check_product)
