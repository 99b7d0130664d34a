"""Bug: `coastal` refuses unambiguous forcing files that 0.4.0 read correctly.

Trigger: an extra column or a comment. The control omits them.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

ROWS = "time,elevation\n2024-07-01 00:00,0.5\n2024-07-01 01:00,0.6\n"
FILES = {
    "daily-extremes": ("date,elevation,min,max\n2024-03-01,0.5,0.1,0.9\n2024-03-02,0.6,0.2,1.0\n", []),
    "half-of-day": ("time,half,elevation\n2024-07-01T01:00:00Z,AM,0.5\n2024-07-01T13:00:00Z,PM,0.6\n", []),
    "spaced-offset": ("# Times are PST (UTC - 8)\n" + ROWS, ["--time-zone", "UTC-8"]),
    "download-time": ("# Retrieved Aug 1, 2024 10:00 AM UTC\n" + ROWS, ["--time-zone", "UTC-5"]),
}


def check_files(scenario: Scenario) -> Verdict:
    refusals = []
    for name, (text, options) in FILES.items():
        directory = scenario.create_directory(name)
        (directory / "forcing.csv").write_text(ROWS if scenario.is_control else text)
        command = [scenario.prefix / "bin/coastal", "--forcing", "forcing.csv", "--steps", 3, *options]
        result = scenario.complete_run("--nodes 1 --workers 1", command, directory)
        if result.status != 0:
            refusals.append(f"{name}: {result.error.splitlines()[:1]}")
    return not refusals, "no refusal", refusals


run_scenario(check_files)
