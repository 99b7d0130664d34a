#!/usr/bin/env python3
"""Writes a fort.14 file of any size to standard output: a shelf of 2 by 2 degrees that rises to dry land."""
import argparse
import math
import random
import sys


def write_mesh(interval_count: int, is_shuffled: bool) -> None:
    generator = random.Random(1)
    row_size = interval_count + 1
    nodes = list(range(row_size * row_size))
    squares = [node for node in nodes[:-row_size] if node % row_size != interval_count]
    ids = [node + 1 for node in nodes]
    if is_shuffled:
        for values in (nodes, squares, ids):
            generator.shuffle(values)
    write = sys.stdout.write
    write(f"generated shelf\n{2 * len(squares)} {len(nodes)}\n")
    for node in nodes:
        row, column = divmod(node, row_size)
        jitter = 0.25 if row % interval_count and column % interval_count else 0
        x, y = ((index + generator.uniform(-jitter, jitter)) / interval_count for index in (column, row))
        write(f"{ids[node]} {2 * x - 75:.10f} {2 * y + 35:.10f} {30 - 36 * y + 3 * math.sin(20 * x):.6f}\n")
    for index, node in enumerate(squares):
        diagonal = f"{ids[node]} {ids[node + row_size + 1]}"
        write(f"{2 * index + 1} 3 {diagonal} {ids[node + 1]}\n{2 * index + 2} 3 {diagonal} {ids[node + row_size]}\n")
    write(f"1\n{row_size}\n{row_size}\n")
    sys.stdout.writelines(f"{node_id}\n" for node_id in ids[:row_size])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("triangle_count", type=int, help="rounded to twice a square")
    parser.add_argument("--shuffle", action="store_true", help="random node ids and random order of the rows")
    arguments = parser.parse_args()
    if arguments.triangle_count < 2:
        parser.error(f"triangle_count {arguments.triangle_count} is less than 2")
    write_mesh(round(math.sqrt(arguments.triangle_count / 2)), arguments.shuffle)


if __name__ == "__main__":
    main()
