"""Bug: Listing a directory of inputs that the program consumes needs quadratic memory and disk space.

Trigger: each step lists `forcing/`, reads its first file and removes it; 2,500 files of 2 bytes.
"""


from harness.processes import wait_until
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_product(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    work = scenario.create_directory("work")
    (work / "forcing").mkdir()
    for index in range(2500):
        (work / f"forcing/wind-hour-{index:06}.txt").write_text("1\n")
    scenario.start_process(
        [
            scenario.reprise,
            "run",
            "--run-directory",
            "run",
            "--quiet",
            "--",
            model,
            "once" if scenario.is_control else "each",
        ],
        work,
        "run",
    )
    wait_until(lambda: "level 2500\n" in read_text("run.stdout"), "the result", 100)
    agent_bytes = scenario.read_agent_bytes(work / "run")
    journal_bytes = sum(path.stat().st_size for path in work.glob("run/file-versions/*/entries"))
    return (
        agent_bytes < 64 << 20,
        "an agent of under 64 MiB after 2,500 input files of 2 bytes",
        f"{agent_bytes >> 20} MiB, and a journal of {journal_bytes >> 20} MiB",
    )


run_scenario(check_product)
