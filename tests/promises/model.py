"""Executes recorded calls one after another, as the sequential semantics define them."""

import functools
import math
import operator
import struct
from collections.abc import Callable
from typing import Any

WORD_MASK = 2**64 - 1
FOLDS: dict[str, Callable[[float, float], float]] = {"sum": operator.add, "min": min, "max": max}


def get_bits(values: list[float]) -> tuple[int, ...]:
    return struct.unpack(f"{len(values)}Q", struct.pack(f"{len(values)}d", *values))


def mix_word(digest: int, word: int) -> int:
    product = (digest + word + 1) * 0x9E3779B97F4A7C15 & WORD_MASK
    return product ^ (product >> 29)


def derive_value(digest: int) -> float:
    return math.ldexp((digest >> 32) - 2147483648.5, digest % 64 - 32)


class SequentialModel:
    def __init__(self, element_count: int, launches: list[dict[str, Any]]) -> None:
        self.task_digests: list[int] = []  # The inputs of each task, by position.
        self.step_values: list[list[int]] = []  # What the waits and reads of each step return.
        self.output_versions: dict[str, list[str]] = {}  # The contents of each path, in program order.
        self.printed_lines: list[str] = []
        self.checkpoint_positions: list[int] = []
        self._launches = launches
        self._element_count = element_count
        self._fields = {field: [0.0] * element_count for field in range(4)}
        self._results: list[float] = []
        self._total = 0.0

    def run_step(self, calls: list[list[Any]]) -> None:
        values: list[int] = []
        for call in calls:
            match call:
                case ["launch", first, count, output_path]:
                    for launch in self._launches[first:first + count]:
                        for point in range(len(launch["accesses"][0][2])):
                            self._run_task(launch, point, output_path)
                case ["reduce", reduction, count]:
                    self._total = functools.reduce(FOLDS[reduction], self._results[-count:])
                    self._results.clear()
                case ["create", field]:
                    self._fields[field] = [0.0] * self._element_count
                case ["wait"]:
                    values += get_bits([self._total])
                case ["read", field, begin, end]:
                    values += get_bits(self._fields[field][begin:end])
                case ["write", field, begin, elements]:
                    self._fields[field][begin:begin + len(elements)] = elements
                case ["print"]:
                    self.printed_lines.append(f"step {len(self.step_values)} total {get_bits([self._total])[0]}\n")
                case ["request_checkpoint"]:
                    self.checkpoint_positions.append(len(self.task_digests))
                case ["wait_for_checkpoint"]:
                    values.append(self.checkpoint_positions[-1])
                case _:
                    raise ValueError(f"unknown call {call}")
        self.step_values.append(values)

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
            self.output_versions.setdefault(output_path, []).append(f"{position} {digest}\n" * 1000)
        for elements, privilege, indices in accesses:
            if privilege == "read":
                continue
            fold = FOLDS.get(privilege)
            for index in indices:
                digest = mix_word(digest, 0)
                if (digest >> 8) % 4 != 0:
                    elements[index] = fold(elements[index], derive_value(digest)) if fold else derive_value(digest)
        self._results.append(derive_value(digest))
