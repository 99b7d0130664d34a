"""Bug: reprise.sbatch with --resume-from goes back to that checkpoint at every requeue.

Trigger: `sbatch reprise.sbatch DIR --resume-from spin-up -- PROGRAM`, and then the time limit (SIGUSR1), a
preemption or the loss of the batch host.
"""

import os
import re
import socket
import subprocess
from pathlib import Path

from harness.processes import require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def start_slurm(scenario):
    """Starts munged, slurmctld and slurmd for one host, inside the scenario's namespaces."""
    directory = scenario.directory / "slurm"
    (directory / "state").mkdir(parents=True)
    (directory / "hosts").write_text("127.0.0.1 localhost alder\n")
    socket.sethostname("alder")
    (directory / "slurm.conf").write_text(
        f"""ClusterName=test
SlurmctldHost=alder
SlurmctldPort=14810
SlurmdPort=14811
SlurmUser=root
StateSaveLocation={directory}/state
SlurmdSpoolDir={directory}/spool
SlurmctldPidFile=/run/slurmctld.pid
SlurmdPidFile=/run/slurmd.pid
SlurmctldLogFile={directory}/slurmctld.log
SlurmdLogFile={directory}/slurmd.log
MailProg=/bin/true
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_interval=1
AuthInfo=cred_expire=5
NodeName=alder CPUs=2
PartitionName=main Nodes=ALL Default=YES
"""
    )
    os.environ["SLURM_CONF"] = str(directory / "slurm.conf")
    os.environ["PATH"] = f"{scenario.prefix}/bin:{os.environ['PATH']}:/usr/sbin"
    subprocess.check_call(
        [
            "sh",
            "-ec",
            """mount --make-rprivate /
        mount --bind "$1/hosts" /etc/hosts
        mount -t tmpfs -o mode=755 run /run
        ip link add eth0 up type veth peer name eth1
        ip address add 192.0.2.1/24 dev eth0
        mkdir /run/munge
        mungekey --keyfile /run/munge/key
        munged --force --key-file /run/munge/key --log-file /run/munge/log --seed-file /run/munge/seed
        slurmctld -i
        slurmd""",
            "sh",
            directory,
        ]
    )
    wait_until(
        lambda: scenario.start_process(["sinfo", "--noheader", "-o", "%t"]).wait_for_exit(10).output == "idle\n",
        "an idle Slurm node",
        30,
    )


def list_resumed_positions():
    log = Path("run/reprise.log")
    return (
        [int(text) for text in re.findall(r"at task (\d+); cause: --resume", log.read_text())] if log.exists() else []
    )


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("configurable_model.cpp")
    start_slurm(scenario)
    program = [model, "name=100", "sleep=500", "silent=1"]
    first = scenario.run_reprise("run", "--nodes", 2, "--run-directory", "run", "--", *program, "steps=100")
    require(first.status == 0, f"the spin-up failed: {first.describe_result()}")
    resume_options = ["--resume"] if scenario.is_control else ["--resume-from", "step-100"]
    submission = scenario.start_process(
        [
            "sbatch",
            "--parsable",
            "--nodes=1",
            "--time=60",
            scenario.prefix / "share/reprise/reprise.sbatch",
            "run",
            "--nodes",
            2,
            *resume_options,
            "--",
            *program,
            "steps=1000000",
        ]
    ).wait_for_exit(20)
    require(submission.status == 0, f"sbatch failed: {submission.describe_result()}")
    job_id = submission.output.strip()
    scenario.wait_for_named_checkpoint("run", "step-400", 40)
    start_count = len(list_resumed_positions())
    # Slurm sends this signal 180 s before the time limit.
    subprocess.check_call(["scancel", "--batch", "--signal=USR1", job_id])
    wait_until(lambda: len(list_resumed_positions()) > start_count, "the start of the requeued job", 60)
    position = list_resumed_positions()[-1]
    subprocess.call(["scancel", job_id])
    minimum_position = 400 * 32
    return (
        position >= minimum_position,
        f"the requeued job to continue from task {minimum_position} or later",
        f"task {position}",
    )


run_scenario(run_steps)
