"""Bug: `reprise run --hostfile` ignores `domain=NAME`.

Trigger: Three hosts have a domain each. Before that, the host file has a domain without a name, and a host with two.

Control: The last host file has no domains.
"""

import os

from harness.machines import SshHosts
from harness.processes import wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

HOSTS, DOMAINS = ["alder", "birch", "cedar"], ["east", "north", "west"]
REFUSED_FILES = {"has no name": ["alder domain="], "both domain=a and domain=b": ["alder domain=a", "alder domain=b"]}


def check_status(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("stepping_model.cpp"), 1000000, 0]
    arguments = ["--workers", 1, "--", *command]
    os.chdir(scenario.create_directory("work"))
    hosts = SshHosts(scenario, HOSTS)
    for message, lines in REFUSED_FILES.items():
        launcher = hosts.start_launcher("alder", lines, *arguments)
        if launcher.poll(10) != 1 or message not in launcher.error:
            return False, f"status 1, and '{message}'", launcher.error
    lines = HOSTS if scenario.is_control else [f"{host} domain={domain}" for host, domain in zip(HOSTS, DOMAINS)]
    hosts.start_launcher("alder", lines, *arguments)
    run_directory = hosts.disks["alder"] / "run"
    wait_until(lambda: scenario.query_status(run_directory).get("survivable_losses"), "a checkpoint")
    expected = "would survive the loss of any 1 machine"
    expected += "" if scenario.is_control else ", or one of the failure domains east, north, west"
    actual = scenario.run_reprise("status", "--run-directory", run_directory).output
    return expected in actual.splitlines(), expected, actual


run_scenario(check_status)
