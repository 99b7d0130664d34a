"""Bug: After the loss of the host on which `reprise collect` ran, `--resume` is refused until sshd notices (2 hours).

Trigger: `reprise run --hostfile --output-location local` on 4 hosts with a shared run directory, started on a fifth.
That host loses power during `reprise collect --hostfile`, and reboots a moment later. Its `collect-agent`s have no
timeout, and keep their locks. The control kills only `reprise collect`, so that the hosts get a FIN.
"""

import signal
import time

from harness.processes import require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict

RETRY_SECONDS = 100


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("configurable_model.cpp")
    program = [model, "file=1", "request=1"]
    expected = scenario.run_sequential([model, "steps=410"]).output
    site = Site(scenario, 5)
    run_directory = scenario.create_directory("shared-run")
    for disk in site.disks.values():
        (disk / "run").symlink_to(run_directory)
    hosts, launcher_host = site.names[:4], site.names[4]
    options = ["--quiet", "--workers", 1, "--output-location", "local"]
    first = site.start_launcher(launcher_host, hosts, *options, "--", *program, "steps=400").wait_for_exit(120)
    require(first.status == 0, f"the run failed: {first.describe_result()}")

    collect = site.start_launcher(launcher_host, hosts, command="collect")
    output_directory = site.disks[launcher_host] / "out"
    wait_until(lambda: any(output_directory.glob("step-*")), "the first collected file")
    if scenario.is_control:
        site.send_signal(collect, signal.SIGKILL)
    else:
        site.crash_host(launcher_host)
        site.start_host(launcher_host)

    deadline = time.monotonic() + RETRY_SECONDS
    while True:
        resumed = site.start_launcher(launcher_host, hosts, *options, "--resume", "--", *program, "steps=410")
        if resumed.wait_for_exit(60).status == 0 or time.monotonic() > deadline:
            break
        time.sleep(2)
    return (
        resumed.result == (0, expected),
        f"status 0 and {expected.split()} within {RETRY_SECONDS} s",
        resumed.describe_result(),
    )


run_scenario(run_steps)
