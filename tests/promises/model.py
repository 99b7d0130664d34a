"""Executes recorded calls one after another, as the sequential semantics define them."""

import copy
import functools
import math
import operator
import struct
from collections.abc import Callable
from typing import Any

from file_model import FileModel
from forcing import interpolate_forcing
from history_reader import hash_history_record

WORD_MASK = 2**64 - 1
TILE_SIZE = 6
GRID_WIDTH = 6
FOLDS: dict[str, Callable[[float, float], float]] = {"sum": operator.add, "min": min, "max": max}


def get_bits(values: list[float]) -> tuple[int, ...]:
    return struct.unpack(f"{len(values)}Q", struct.pack(f"{len(values)}d", *values))


def mix_word(digest: int, word: int) -> int:
    product = (digest + word + 1) * 0x9E3779B97F4A7C15 & WORD_MASK
    return product ^ (product >> 29)


def derive_value(digest: int) -> float:
    return math.ldexp((digest >> 32) - 2147483648.5, digest % 64 - 32)


def format_store(step: int, arrays: dict[str, list[float]]) -> str:
    return f"{step} {sorted((name, get_bits(values)) for name, values in arrays.items())}"


class SequentialModel:
    def __init__(self, element_count: int, launches: list[dict[str, Any]], first_step: int) -> None:
        self.step = first_step
        self.task_digests: list[int | None] = []  # The inputs of each task, by position; None if it records none.
        self.skipped_positions: list[int] = []  # Of the tasks whose predicate is false.
        self.grid_points: dict[int, tuple[int, int]] = {}  # The step and the tile of each grid task, by position.
        self.step_values: dict[int, list[int]] = {}  # What the waits and reads of each step return.
        self.files = FileModel()
        self.saved_states: dict[str, Any] = {}  # By path, the stores for hot starts.
        self.printed_lines: list[str] = []
        self.line_positions: list[int] = []  # The task count before each printed line.
        self.checkpoint_positions: list[int] = []
        self.first_checkpoint_fields: list[list[int]] = []
        self._launches = launches
        self._element_count = element_count
        self._fields = {field: [0.0] * element_count for field in range(4)}
        self._grids = [[0.0] * element_count for _ in range(2)]  # In row-major order.
        self._results: list[float] = []
        self._total = 0.0
        self._sums = [0.0] * element_count
        self._summed_step_count = 0

    def run_step(self, calls: list[list[Any]]) -> None:
        values: list[int] = []
        for call in calls:
            match call:
                case ["launch", first, count, output_path]:
                    for launch in self._launches[first:first + count]:
                        for point in range(len(launch["accesses"][0][2])):
                            self._run_task(launch, point, output_path)
                case ["launch_on_grid", source, threshold]:
                    for tile in range(self._element_count // TILE_SIZE):
                        if abs(self._total) <= threshold:
                            self.skipped_positions.append(len(self.task_digests))
                            self.task_digests.append(None)
                        else:
                            self._run_grid_task(self._grids[source], self._grids[1 - source], tile)
                case ["save_fields", path]:
                    arrays = {"grid": self._grids[0], "unaligned": self._fields[2]}
                    self.files.write_output(path, format_store(self.step, arrays), len(self.task_digests))
                case ["save_state", path]:
                    fields = {field: self._fields[field] for field in range(4)}
                    self.saved_states[path] = copy.deepcopy((fields, self._grids, self._sums, self._summed_step_count))
                case ["load_state", path]:
                    state = copy.deepcopy(self.saved_states[path])
                    self._fields, self._grids, self._sums, self._summed_step_count = state
                case ["rename", source, target]:
                    self.files.rename_path(source, target, len(self.task_digests))
                case ["remove", path]:
                    self.files.remove_output(path, len(self.task_digests))
                case ["make_private", path]:
                    self.files.make_private(path, len(self.task_digests))
                case ["load_forcing", field]:
                    self._fields[field] = interpolate_forcing(self.step, self._element_count)
                    self._skip_runtime_tasks()
                case ["add_to_mean", field]:
                    self._sums = list(map(operator.add, self._sums, self._fields[field]))
                    self._summed_step_count += 1
                    self._skip_runtime_tasks()
                case ["append_fields", field, path]:
                    self._append_history_record(path, self._fields[field])
                case ["append_to_series"]:
                    self.files.series_lines.append(self.printed_lines[-1])
                case ["reduce", reduction, count]:
                    self._total = functools.reduce(FOLDS[reduction], self._results[-count:])
                    self._results.clear()
                case ["create", field, element_count]:
                    self._fields[field] = [0.0] * element_count
                case ["wait"]:
                    values += get_bits([self._total])
                case ["read", field, begin, end]:
                    values += get_bits(self._fields[field][begin:end])
                case ["write", field, begin, elements]:
                    self._fields[field][begin:begin + len(elements)] = elements
                case ["print"]:
                    self.line_positions.append(len(self.task_digests))
                    self.printed_lines.append(f"step {self.step} total {get_bits([self._total])[0]}\n")
                case ["request_checkpoint"]:
                    if not self.checkpoint_positions:
                        self.first_checkpoint_fields = [list(get_bits(self._fields[field])) for field in range(4)]
                    self.checkpoint_positions.append(len(self.task_digests))
                case ["wait_for_checkpoint"]:
                    values.append(self.checkpoint_positions[-1])
                case _:
                    raise ValueError(f"unknown call {call}")
        self.step_values[self.step] = values
        self.step += 1

    def _skip_runtime_tasks(self) -> None:
        """The runtime's own tasks have a position for each tile, and record nothing."""
        self.task_digests += [None] * (self._element_count // TILE_SIZE)

    def _append_history_record(self, path: str, values: list[float]) -> None:
        time = self.step + 1
        means = [total / self._summed_step_count for total in self._sums]
        bounds = [time - self._summed_step_count, time]
        self.files.append_record(path, hash_history_record([[time], bounds, values, means]))
        self._sums, self._summed_step_count = [0.0] * self._element_count, 0

    def _run_grid_task(self, source: list[float], target: list[float], tile: int) -> None:
        position = len(self.task_digests)
        first_x, first_y = tile % 2 * 3, tile // 2 * 2
        inputs = [source[y * GRID_WIDTH + x % GRID_WIDTH] if 0 <= y < len(source) // GRID_WIDTH else 0.0
                  for y in range(first_y - 1, first_y + 3) for x in range(first_x - 1, first_x + 4)]
        inputs += self._fields[3][tile * TILE_SIZE:(tile + 1) * TILE_SIZE]
        digest = functools.reduce(mix_word, get_bits(inputs), mix_word(2, position))
        self.task_digests.append(digest)
        self.grid_points[position] = (self.step, tile)
        for y in range(first_y, first_y + 2):
            for x in range(first_x, first_x + 3):
                digest = mix_word(digest, 0)
                if (digest >> 8) % 4 != 0:
                    target[y * GRID_WIDTH + x] = derive_value(digest)

    def _run_task(self, launch: dict[str, Any], point: int, output_path: str) -> None:
        position = len(self.task_digests)
        accesses = [(self._fields[field], privilege, subsets[point])
                    for field, privilege, subsets in launch["accesses"]]
        inputs = [self._total] if launch["has_future"] else []
        for elements, privilege, indices in accesses:
            if privilege in ("read", "read_write"):
                inputs += [elements[index] for index in indices]
        digest = functools.reduce(mix_word, get_bits(inputs), mix_word(launch["function"], position))
        self.task_digests.append(digest)
        if output_path:
            self.files.write_output(output_path, f"{position} {digest}\n" * 1000, position)
        for elements, privilege, indices in accesses:
            if privilege == "read":
                continue
            fold = FOLDS.get(privilege)
            for index in indices:
                digest = mix_word(digest, 0)
                if (digest >> 8) % 4 != 0:
                    elements[index] = fold(elements[index], derive_value(digest)) if fold else derive_value(digest)
        self._results.append(derive_value(digest))
