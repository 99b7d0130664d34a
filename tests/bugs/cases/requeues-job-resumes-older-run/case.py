"""Bug: A requeued job with `--overwrite` continues an earlier job's run instead of its own.

Trigger: hosts with their own disks. An earlier job has finished on d, e and f. A job with `--overwrite` saves a
checkpoint on a, b and c, and is started again on c, d and e. The control omits the earlier job.
"""

import signal

from harness.machines import SshHosts
from harness.processes import Process, require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def run_steps(scenario: Scenario) -> Verdict:
    program = scenario.build_program("stepping_model.cpp")
    scenario.enter_directory("case")
    hosts = SshHosts(scenario, list("abcdef"))

    def start_job(job_id: str, names: str, step_count: int) -> Process:
        options = ["--job-id", job_id, "--overwrite", "--workers", 1]
        return hosts.start_launcher(names[0], list(names), *options, "--", program, step_count, 1)

    if not scenario.is_control:
        require(start_job("1:0", "def", 20).wait_for_exit().status == 0, "the earlier job failed")
    first = start_job("2:0", "abc", 400)
    wait_until(lambda: "step 120 " in first.output, "step 120")
    first.send_signal(signal.SIGTERM)
    require(first.wait_for_exit().status == 143, f"the job did not stop: {first.describe_result()}")
    second = start_job("2:1", "cde", 400).wait_for_exit()
    steps = [int(line.split()[1]) for line in second.output.splitlines() if line.startswith("step ")]
    outcome = select_outcome(second.status == 0 and steps[0] > 120, second.status == 1)
    return outcome, "status 0, from a step after 120", f"status {second.status}, from the step {steps[:1]}"


run_scenario(run_steps)
