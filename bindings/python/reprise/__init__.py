"""Runs a sequential program's tasks in parallel across a cluster. docs/python.md describes this module."""

from . import _array_access  # noqa: F401
from ._reprise import Access, Error, Field, Future, GridAxis, Partition, Placement, Subset, SubsetList
from ._runtime import ForcingAxis, ForcingDescription, Runtime, StoredField
from ._signature import (Max, Min, OutputFile, PointIndex, Read, ReadWrite, Splittable, Sum, Write, WriteDiscard,
                         declare_input_file)

__all__ = [
    "Access", "Error", "Field", "ForcingAxis", "ForcingDescription", "Future", "GridAxis", "Max", "Min", "OutputFile",
    "Partition", "Placement", "PointIndex", "Read", "ReadWrite", "Runtime", "Splittable", "StoredField", "Subset",
    "SubsetList", "Sum", "Write", "WriteDiscard", "declare_input_file",
]
