"""Seeded sequences of appends, renames, extensions, hot starts, branches, takeovers and `collect`.

After each command, the histories equal those of the same jobs without `reprise`. A shorter or changed resume and a
branch destroy no record of a finished command. HISTORY_SEEDS selects the sequences, as in `0:500`.
"""

import os
import random
import shutil
import textwrap
from dataclasses import dataclass, replace
from pathlib import Path

from harness.network import Network
from harness.processes import kill_all, wait_for_all, wait_until
from harness.runs import Cluster, LocalRun
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict

DEFAULT_SEEDS = [*range(8), 215, 267, 7423]  # In the last three, an extension renames or removes a history.
MACHINE_COUNT = 4
PERIOD_LENGTH = 9
CHECKPOINT_OPTIONS = ["--checkpoint-interval", 1000]


class Mismatch(Exception):
    pass


@dataclass(frozen=True)
class Job:
    first_step: int
    last_step: int
    rate: int = 1


class Sequence:
    def __init__(self, scenario: Scenario, model: Path, seed: int, feature_choices: list[str]) -> None:
        self.scenario, self.model, self.random = scenario, model, random.Random(seed)
        self.features = "-" + "".join(self.random.choice([*choices, ""]) for choices in feature_choices)
        self.faults = Path(os.environ["REPRISE_DIRECT_PATHS"])
        self.log = [f"seed {seed} with the features {self.features}"]
        self.jobs: list[Job] = []

    def format_command(self, job: Job) -> list[object]:
        return [self.model, job.first_step, job.last_step, job.rate, self.features, self.faults]

    def require(self, condition: object, message: str) -> None:
        if not condition:
            raise Mismatch("; ".join([*self.log, message]))

    def compare_files(self, files: dict[str, bytes], is_only_histories: bool = False) -> None:
        directory = self.scenario.create_directory(self.scenario.create_unique_path("reference"))
        for job in self.jobs:
            status = self.scenario.start_process(self.format_command(job), directory).wait_for_exit(30).status
            self.require(status == 0, f"the reference of {job} has failed")
        expected = read_tree(directory)
        shutil.rmtree(directory)
        if is_only_histories:
            expected, files = ({name: data for name, data in tree.items() if not name.endswith(".txt")}
                               for tree in (expected, files))
        self.require(files == expected, describe_difference(expected, files))

    def draw_job(self, is_extension: bool) -> tuple[Job, range]:
        """Returns the job, and the steps that are new."""
        first_step = self.jobs[-1].last_step + 1 if self.jobs else 1
        if is_extension:
            job = replace(self.jobs.pop(), last_step=first_step + self.random.randrange(12))
        else:
            job = Job(first_step, first_step + self.random.randrange(6, 20))
        self.jobs.append(job)
        return job, range(first_step, job.last_step + 1)


class LocalSequence(Sequence):
    def __init__(self, scenario: Scenario, model: Path, seed: int) -> None:
        super().__init__(scenario, model, seed, ["rrdm", "c", "n", "j", "a"])
        self.run = LocalRun(scenario)

    def start_job(self, index: int, job: Job, *options: object) -> None:
        self.run.run_directory = self.run.directory / f"run-{index}"
        location = self.random.choice(["shared", "shared", "coordinator"])
        words = ["--nodes", self.random.randint(1, 3), "--output-location", location, *options]
        self.log.append(f"job {index} as {job} with {words}")
        self.run.start_launcher([*CHECKPOINT_OPTIONS, *words], self.format_command(job))

    def finish_job(self) -> None:
        self.require(self.run.wait_for_exit() == 0, self.run.read_error())
        self.compare_files(self.run.read_files())

    def advance_history(self, is_extension: bool) -> None:
        job, steps = self.draw_job(is_extension)
        fault, step = self.random.choice(["kill", "kill", "gate", "none"]), self.random.choice(steps)
        if fault == "gate" and step <= job.first_step + 4:
            fault = "kill"  # There is no checkpoint to resume.
        self.log.append(f"{fault} at step {step}")
        (self.faults / f"{fault}-{step}").touch()
        self.start_job(len(self.jobs), job, *(["--resume"] if is_extension else []))
        if fault == "gate":
            wait_until(lambda: (self.faults / "reached").exists() or self.run.launcher.poll() is not None, "the gate")
            kill_all([self.run.launcher])
            clear_directory(self.faults)
            self.start_job(len(self.jobs), job, "--resume")
        self.run.wait_for_exit()
        clear_directory(self.faults)
        self.finish_job()

    def list_chunks(self, directory: Path) -> set[bytes]:
        return {data for name, data in read_tree(directory).items() if "/level/" in name and "/." not in name}

    def disturb_history(self) -> None:
        """A shorter or changed resume or a branch. It may stop, or leave the later records."""
        job = self.jobs[-1]
        chunks = self.list_chunks(self.run.working_directory)
        shorter_job = replace(job, last_step=self.random.randrange(job.first_step + 5, job.last_step))
        other_job = self.random.choice([shorter_job, replace(job, rate=2)])
        self.start_job(len(self.jobs), other_job, *self.random.choice([["--resume"], ["--resume-from", "spin-up"]]))
        self.require(self.run.wait_for_exit() in (0, 1), self.run.read_error())
        # The program's renames and removals are repeated, so the run directory may hold the records.
        is_moved = bool(set(self.features) & set("rd"))
        lost_chunks = chunks - self.list_chunks(self.run.directory if is_moved else self.run.working_directory)
        self.require(not lost_chunks, f"{len(lost_chunks)} records are lost")

    def run_commands(self) -> None:
        self.advance_history(False)
        for _ in range(self.random.randint(1, 3)):
            self.advance_history(self.random.random() < 0.6)
        # A resume writes the program's own files again, as the job had left them.
        if not set(self.features) & set("cn"):
            index = self.random.randrange(len(self.jobs))
            self.start_job(index + 1, self.jobs[index], "--resume")
            # A job that ends by renaming or removing its history repeats that, but a later job has the path now.
            is_path_reused = index + 1 < len(self.jobs) and self.jobs[index].last_step % PERIOD_LENGTH == 0
            if is_path_reused and self.run.wait_for_exit() == 1 and "another run's records" in self.run.read_error():
                self.compare_files(self.run.read_files())
            else:
                self.finish_job()
        self.disturb_history()


class ClusterSequence(Sequence):
    def __init__(self, scenario: Scenario, model: Path, seed: int, network: Network) -> None:
        super().__init__(scenario, model, seed, ["rrdm", "j", "a"])
        self.run = Cluster(scenario, MACHINE_COUNT, network=network)
        self.location = self.random.choice(["coordinator", "local"])
        self.destination = self.random.randrange(MACHINE_COUNT)

    def advance_history(self, is_extension: bool, has_takeover: bool) -> None:
        job, steps = self.draw_job(is_extension)
        step = self.random.choice(steps)
        self.log.append(f"{job} under {self.location}" + (f" with a takeover at step {step}" if has_takeover else ""))
        if has_takeover:
            (self.faults / f"gate-{step}").touch()
        options = [*CHECKPOINT_OPTIONS, "--output-location", self.location, *(["--resume"] if is_extension else [])]
        self.run.start_nodes(options, self.format_command(job))
        if has_takeover:
            wait_until(lambda: (self.faults / "reached").exists() or self.run.agents[0].poll() is not None, "the gate")
            self.run.kill_node(self.run.find_coordinator())
            clear_directory(self.faults)
        self.require(self.run.wait_for_exit() == 0, self.run.read_error())
        self.compare_files(self.run.read_files(self.run.find_coordinator()))

    def collect_histories(self) -> None:
        self.log.append(f"collect at {self.destination}")
        commands = [[*self.run.format_command(index, "collect"), "--destination", self.destination]
                    for index in range(MACHINE_COUNT)]
        processes = [self.scenario.start_process(command) for command in commands]
        self.require(wait_for_all(processes)[self.destination] == 0, processes[self.destination].error)
        self.compare_files(self.run.read_files(self.destination))

    def run_commands(self) -> None:
        has_extension = self.random.random() < 0.6
        self.advance_history(False, not has_extension)
        if has_extension:
            if self.location == "local" and self.random.random() < 0.5:
                self.collect_histories()
                self.advance_history(True, False)
            else:
                self.advance_history(True, self.location == "local")
        if self.location == "local":
            self.collect_histories()


def clear_directory(directory: Path) -> None:
    for path in directory.iterdir():
        path.unlink(missing_ok=True)


def check_sequences(scenario: Scenario) -> Verdict:
    os.environ["REPRISE_DIRECT_PATHS"] = str(scenario.create_directory("faults"))
    model = scenario.build_program("periodic_history_model.cpp")
    network = Network(MACHINE_COUNT)
    selection = os.environ.get("HISTORY_SEEDS")
    seeds = list(range(*map(int, selection.split(":")))) if selection else DEFAULT_SEEDS
    failures = []
    for seed in seeds:
        is_local = seed % 4 != 3
        sequence = LocalSequence(scenario, model, seed) if is_local else ClusterSequence(scenario, model, seed, network)
        try:
            sequence.run_commands()
            shutil.rmtree(sequence.run.directory)
        except Mismatch as mismatch:
            failures.append(str(mismatch))
            print(f"{sequence.run.directory}:", *textwrap.wrap(str(mismatch), 500), sep="\n", flush=True)
            clear_directory(sequence.faults)
    return not failures, f"{len(seeds)} sequences like the model", f"{len(failures)} others {failures[:1]}"


run_scenario(check_sequences)
