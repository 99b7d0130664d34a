"""Bug: A job with `--overwrite` that is requeued before its first checkpoint fails on a host of an earlier job.

Trigger: hosts with their own disks. An earlier job has finished on d, a and b. A job with `--overwrite` starts on a,
b and c, is killed before a checkpoint, and is started again on d, a and b. The control starts it again on a, b and c.
"""

from harness.machines import SshHosts
from harness.processes import Process, kill_all, require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def run_steps(scenario: Scenario) -> Verdict:
    program = scenario.build_program("stepping_model.cpp")
    scenario.enter_directory("case")
    hosts = SshHosts(scenario, list("abcd"))

    def start_job(job_id: str, names: str) -> Process:
        options = ["--job-id", job_id, "--overwrite", "--workers", 1, "--checkpoint-interval", 100]
        return hosts.start_launcher(names[0], list(names), *options, "--", program, 98, 1)

    require(start_job("1:0", "dab").wait_for_exit().status == 0, "the earlier job failed")
    first = start_job("2:0", "abc")
    wait_until(lambda: "step 2 " in first.output, "step 2")
    kill_all([first])
    second = start_job("2:1", "abc" if scenario.is_control else "dab").wait_for_exit()
    outcome = select_outcome(second.status == 0 and "step 97 " in second.output, second.status == 1)
    return outcome, "status 0", second.describe_result()


run_scenario(run_steps)
