"""Bug: The extension of a finished run on the same hosts in another order does not find its earlier outputs (status 0).

Trigger: separate disks, ssh and the default output location. The extension is started on another host, which is now the
first of the host file. The control has the first order, with that launcher.
"""

from harness.machines import SshHosts
from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

HOST_NAMES = ["alder", "birch", "cedar"]


def check_extension(scenario: Scenario) -> Verdict:
    program = scenario.build_program("frame_model.cpp")
    scenario.enter_directory("case")
    hosts = SshHosts(scenario, HOST_NAMES)
    options = ["--quiet", "--workers", 1]
    process = hosts.start_launcher("alder", HOST_NAMES, *options, "--", program, 10).wait_for_exit()
    require(process.status == 0, f"the first run failed: {process.describe_result()}")
    names = HOST_NAMES if scenario.is_control else ["birch", "alder", "cedar"]
    process = hosts.start_launcher("birch", names, *options, "--resume", "--", program, 15).wait_for_exit()
    file_counts = {name: len(list(disk.glob("out/frame-*"))) for name, disk in hosts.disks.items()}
    expected = (0, "15 of 15 frames exist\n")
    return process.result == expected, expected, f"{process.describe_result()}, files {file_counts}"


run_scenario(check_extension)
