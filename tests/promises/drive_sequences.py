#!/usr/bin/env python3
"""Runs a seeded sequence of extensions, branches and hot starts of the recorder under faults, and checks the record."""

import argparse
import contextlib
import functools
import itertools
import random
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import drive_membership
import drive_resizes
from check_record import check_directories
from deployment import STALL_TIMEOUT_SECONDS, Deployment, send_signal, wait_until
from drive_faults import EXIT_STATUS_SKIPPED
from driver_log import MAX_STEP_COUNT, export_checkpoint, has_event, request_end_of_run
from forcing import write_forcing
from machine_pool import Machine, MachinePool
from model import TILE_SIZE

TILE_COUNT = 12
SPARE_MACHINE_COUNT = 10
JOB_KINDS = ("extension", "branch", "hot_start")
FEATURE_PROBABILITIES = {"output-changes": 0.7, "grid": 0.6, "series": 0.5, "loop-state": 0.5, "forcing": 0.3,
                         "history-renames": 0.5}


class MachineDriver(drive_membership.Driver):
    """Separate disks. A machine that leaves the run never returns, and its disk is erased at once."""

    # A drain then fails after the node has left. The check still requires every file of the job's own stream.
    accepted_client_errors = ("only its machine has outputs of an earlier command",)

    def __init__(self, pool: MachinePool, seed: int) -> None:
        super().__init__(pool, seed)
        self.record_directories = list(map(pool.get_record_directory, pool.machines))
        self.listed_options = [machine.host_options for machine in pool.listed_machines]
        self.destination: Machine | None = None  # It has the files that reprise collect has released in this run.

    def remove_members(self, machines: list[Machine]) -> None:
        self.members = [machine for machine in self.members if machine not in machines]
        for machine in machines:
            machine.erase_disk()

    def get_rank(self, machine: Machine) -> int | None:
        return next((node["rank"] for node in self.status["nodes"] if node["index"] == machine.get_node_index()), None)

    def degrade_link(self, name: str, machine: Machine) -> contextlib.AbstractContextManager[None]:
        self.count_fault(name, [machine])
        network = self.pool.network
        degradations: list[Callable[[int], contextlib.AbstractContextManager[None]]] = [
            functools.partial(network.limit_rate, rate="200kbit"), network.flap_link,
            functools.partial(network.drop_packets, condition="numgen random mod 100 < 20")]
        return self.random.choice(degradations)(machine.number)

    def choose_active_machine(self) -> Machine:
        machines = self.choose_machines(len(self.members))
        return next(machine for machine in machines if self.get_rank(machine) is not None)

    def degrade_link_briefly(self) -> None:
        machine = self.choose_active_machine()
        with self.pool.record_isolation([machine], is_pause=True), self.degrade_link("degrade_link_briefly", machine):
            time.sleep(self.random.uniform(1, 4))

    def degrade_link_until_exclusion(self) -> None:
        """The run must go on without the machine, whose agent is then restarted to end the exclusion."""
        if len(self.members) < 5 or sum(self.get_rank(machine) is not None for machine in self.members) < 3:
            return
        machine = self.choose_active_machine()
        with self.pool.record_isolation([machine], is_pause=True), self.degrade_link("degrade_link", machine):
            self.require(lambda: self.update_status() and self.get_rank(machine) is None,
                         f"an epoch without the degraded machine {machine}")
            for _ in range(3):
                self.wait_for_checkpoint()
        self.pool.kill_machines([machine])
        self.pool.start_node(machine)

    def collect_outputs(self) -> Machine:
        """Returns the destination."""
        destination = self.destination or self.choose_machines(1)[0]
        self.count_fault("collect_outputs", [destination])
        self.pool.collect_outputs(sorted(self.members, key=lambda machine: machine is not destination))
        return destination

    def stop_job(self) -> None:
        self.count_fault("stop_job", self.members)
        self.send_sigterms(self.members)
        self.wait_for_exits(self.members)

    def collect_during_stop(self) -> None:
        self.stop_job()
        self.collect_outputs()
        self.resume_all_machines()

    def list_faults(self) -> list[Callable[[], None]]:
        faults = [self.kill_program, self.pause_machines, self.cut_off_machines, self.reboot_machines,
                  self.join_machines, self.resize_run, self.terminate_most_machines, self.collect_during_stop,
                  self.degrade_link_briefly, self.degrade_link_until_exclusion]
        # Collected files belong to the user, so the run no longer keeps copies of them.
        if not self.destination:
            faults += [self.drain_machines, self.drain_machines, self.drain_coordinator, self.terminate_machines,
                       self.lose_claimed_machines, self.crash_all_machines]
        return faults

    def inject_fault(self, name: str | None) -> None:
        if len(self.members) < 4:
            self.join_machines()
        (getattr(self, name) if name else self.random.choice(self.list_faults()))()
        self.wait_for_checkpoint()
        self.wait_for_membership()
        self.wait_for_checkpoint()

    def prepare_hot_start(self) -> list[str]:
        """Copies the results to the machines of the host list. Returns the options of the new run."""
        shutil.rmtree(self.pool.initial_case)
        shutil.copytree((self.destination or self.coordinator).directory / "disk/case", self.pool.initial_case)
        if self.destination and (self.coordinator.directory / "disk/case/series.txt").exists():
            shutil.copy(self.coordinator.directory / "disk/case/series.txt", self.pool.initial_case)
        is_overwritten = self.members == self.pool.listed_machines and self.random.random() < 0.5
        self.members, self.destination, self.epoch = list(self.pool.listed_machines), None, 0
        for machine, host_options in zip(self.members, self.listed_options):
            machine.host_options = host_options
            shutil.rmtree(machine.directory / ("disk/case" if is_overwritten else "disk"), ignore_errors=True)
        return ["--overwrite"] if is_overwritten else []

    def start_job(self, job_index: int, run_options: list[str], recorder_options: list[str]) -> None:
        self.pool.job_index, self.pool.recorder_options, self.status = job_index, recorder_options, None
        for machine in self.members:
            self.pool.start_node(machine, *run_options)
        self.require(lambda: has_event(self.record_directories, job_index, "task"), "a task")
        position = self.get_position()  # It may be that of the previous job.
        self.require(lambda: self.get_position() != position, "a checkpoint")
        self.wait_for_membership()

    def finish_job(self) -> None:
        self.wait_for_exits(self.members)
        if exit_statuses := {machine.observer.returncode for machine in self.members if machine.observer} - {0, 143}:
            raise TimeoutError(f"expected the exit status 0, got {exit_statuses}")
        self.coordinator = self.pool.find_last_coordinator(self.members)
        self.log.append_event("export", self.pool.export_checkpoint(self.members, "first"))
        if "local" in self.pool.run_options:
            self.destination = self.collect_outputs()

    def kill_processes(self) -> None:
        self.pool.kill_machines(self.pool.machines)


class LauncherDriver(drive_resizes.Driver):
    """One disk. Each command has another node count."""

    def __init__(self, deployment: Deployment, seed: int) -> None:
        super().__init__(deployment, seed)
        self.record_directories = deployment.record_directories

    def require(self, condition: Callable[[], bool], description: str) -> None:
        wait_until(lambda: condition() or self.deployment.observers[0].poll() is not None, STALL_TIMEOUT_SECONDS)
        if not condition():
            raise TimeoutError(f"expected {description}; the status is {self.deployment.list_statuses()}")

    def start_command(self, *options: str) -> None:
        self.deployment.node_count = self.random.randint(1, 4)
        self.deployment.start_all_commands(*options)

    def wait_for_exit(self, exit_status: int) -> None:
        self.require(lambda: self.deployment.observers[0].poll() == exit_status, f"the exit status {exit_status}")

    def stop_job(self) -> None:
        self.log.count_fault("stop_launcher", "")
        send_signal([self.deployment.observers[0].pid], signal.SIGTERM)
        self.wait_for_exit(128 + signal.SIGTERM)

    def stop_and_resume(self) -> None:
        self.stop_job()
        self.start_command("--resume")

    def kill_and_resume(self) -> None:
        self.log.count_fault("kill_launcher", "")
        self.kill_processes()
        self.start_command("--resume")

    def inject_fault(self, name: str | None) -> None:
        faults = [self.stop_and_resume, self.kill_and_resume, self.resize_run, self.drain_node, self.kill_program,
                  self.kill_agent, self.pause_node]
        (getattr(self, name) if name else self.random.choice(faults))()
        self.wait_for_checkpoint()
        self.wait_for_checkpoint()

    def prepare_hot_start(self) -> list[str]:
        if self.random.random() < 0.5:
            return ["--overwrite"]
        shutil.rmtree(self.deployment.get_run_directory(0))
        return []

    def start_job(self, job_index: int, run_options: list[str], recorder_options: list[str]) -> None:
        self.deployment.job_index, self.deployment.recorder_options = job_index, recorder_options
        self.start_command(*run_options)
        self.require(lambda: has_event(self.record_directories, job_index, "task"), "a task")
        position = self.wait_for_status(bool, "a running epoch")["last_acknowledged_position"]
        self.wait_for_status(lambda status: status["last_acknowledged_position"] != position, "a checkpoint")

    def finish_job(self) -> None:
        self.wait_for_exit(0)
        self.log.append_event(
            "export", export_checkpoint(self.deployment.reprise, self.deployment.get_run_directory(0), "first"))

    def kill_processes(self) -> None:
        self.deployment.kill_commands(list(self.deployment.observers))


def run_jobs(driver: MachineDriver | LauncherDriver, generator: random.Random, kinds: list[str],
             recorder_options: list[str], options: argparse.Namespace) -> None:
    fault_names = itertools.cycle(options.faults or [None])
    first_step = step_count = branch = 0
    spin_up_history_path = history_path = "history.zarr"
    for index, kind in enumerate(kinds, 1):
        driver.log.job_index = index
        driver.log.count_fault(kind, f"as job {index}")
        run_options = {"extension": ["--resume"], "branch": ["--resume-from", "first"]}.get(kind, [])
        if kind == "hot_start":
            run_options = driver.prepare_hot_start()
            first_step, branch, spin_up_history_path = step_count, 0, history_path
        if kind == "branch":
            branch = index
        # A branch cannot continue a history that has later records.
        has_branches = "branch" in itertools.takewhile(lambda later_kind: later_kind != "hot_start", kinds[index:])
        if kind == "branch" or (kind != "extension" and has_branches):
            history_path = f"history-{index}.zarr"
        driver.start_job(index, run_options, [
            *recorder_options, "--first-step", str(first_step), "--branch", str(branch), "--history-path", history_path,
            "--spin-up-history-path", spin_up_history_path, *generator.choice([[], ["--last-checkpoint"]])])
        for _ in range(options.faults_per_job):
            driver.inject_fault(next(fault_names))
        if kinds[index:index + 1] == ["branch"] and generator.random() < 0.4:
            driver.require(lambda: has_event(driver.record_directories, index, "acknowledgement"), "a checkpoint")
            driver.stop_job()
        else:
            step_count = request_end_of_run(driver.record_directories, index)
            driver.finish_job()


def create_driver(directory: Path, generator: random.Random,
                  options: argparse.Namespace) -> MachineDriver | LauncherDriver:
    run_options = ["--spares", generator.choice("001"), "--workers", generator.choice("12"), "--option",
                   "may_spin=false", "--checkpoint-interval", "0.3",
                   "--standby", generator.choice(["auto", "follower"]), "--output-location",
                   generator.choice(["auto", "coordinator" if options.mode == "launcher" else "local"])]
    build_directory = options.build_directory.resolve()
    print(*run_options)
    if options.mode == "launcher":
        return LauncherDriver(Deployment(directory, build_directory, 1, None, run_options, []), options.seed)
    listed_count = generator.randint(4, 6)
    pool = MachinePool(directory, build_directory, listed_count, listed_count + SPARE_MACHINE_COUNT, 0)
    pool.run_options = run_options
    return MachineDriver(pool, options.seed)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--build-directory", type=Path, default="build", help="holds bin/ and test-bin/")
    parser.add_argument("--mode", choices=["launcher", "machines"], default="machines",
                        help="reprise run on one disk, or reprise node on separate disks, which needs root")
    parser.add_argument("--seed", type=int, default=1, help="selects the machines, options, stream, jobs and faults")
    parser.add_argument("--jobs", nargs="+", choices=JOB_KINDS,
                        help="follow the first job, instead of three random ones")
    parser.add_argument("--without", action="append", default=[], choices=FEATURE_PROBABILITIES,
                        help="omit this option of the recorder, whatever the seed; may be repeated")
    parser.add_argument("--faults-per-job", type=int, default=2)
    parser.add_argument("--faults", nargs="+", default=[], metavar="METHOD",
                        help="inject these methods of the mode's driver in turn, instead of random ones")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    generator = random.Random(options.seed)
    directory = Path(tempfile.mkdtemp(prefix=f"reprise-sequence-{options.seed}-"))
    try:
        driver = create_driver(directory, generator, options)
    except PermissionError as error:
        print(f"skipped: {error}")
        shutil.rmtree(directory)
        return EXIT_STATUS_SKIPPED
    kinds = generator.choices(JOB_KINDS, weights=[2, 1, 1], k=3)
    recorder_options = ["--tiles", str(TILE_COUNT), "--steps", str(MAX_STEP_COUNT), "--task-us", "1000",
                        "--seed", str(options.seed), "--history", "--named-checkpoint", "--save-state"]
    features = [name for name, probability in FEATURE_PROBABILITIES.items() if generator.random() < probability]
    features = [name for name in features if name not in options.without]
    recorder_options += [f"--{name}" for name in features if name != "forcing"]
    if "forcing" in features:
        recorder_options += ["--forcing", write_forcing(directory / "forcing", MAX_STEP_COUNT, TILE_COUNT * TILE_SIZE)]
    print(f"{directory} is kept if the check fails\n", *recorder_options, flush=True)
    try:
        with driver.log.record_run():
            run_jobs(driver, generator, ["start", *(options.jobs or kinds)], recorder_options, options)
    finally:
        driver.kill_processes()
    if not check_directories(driver.record_directories):
        return 1
    shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
