#!/usr/bin/env python3
"""Plots the newest snapshot and the station time series of a coastal output directory, or of a history."""

import argparse
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt
import numpy as np
import xarray

# Variable, title and colour map of each map panel.
PANELS = [
    ("elevation", "Elevation (m)", "viridis"),
    ("speed", "Current speed (m/s)", "magma"),
    ("salinity", "Salinity", "YlGnBu"),
]


def find_newest_stripes(output_directory: Path) -> list[Path]:
    """Returns the files that make up the snapshot with the highest step."""
    paths = list(output_directory.glob("snapshot_*.nc")) + list(output_directory.glob("snapshot_*.zarr"))
    if not paths:
        raise SystemExit(f"{output_directory} holds no snapshot")
    steps = [int(path.stem.split("_")[1]) for path in paths]
    return sorted(path for path, step in zip(paths, steps) if step == max(steps))


def read_snapshot(paths: list[Path]) -> dict[str, Any]:
    """Concatenates the last record of the stripes. Cartesian coordinates are converted to kilometres."""
    stripes = [xarray.open_dataset(path, engine="zarr" if path.is_dir() else None, decode_times=False)
               for path in paths]
    node_offsets = np.cumsum([0] + [stripe.sizes["node"] for stripe in stripes])
    is_geographic = stripes[0]["node_x"].units != "m"
    snapshot = {
        "hours": float(stripes[0]["time"][-1]) / 3600,
        "is_geographic": is_geographic,
        "faces": np.concatenate([stripe["face_nodes"][:] + offset for stripe, offset in zip(stripes, node_offsets)]),
    }
    for name in ("node_x", "node_y"):
        snapshot[name] = np.concatenate([stripe[name][:] for stripe in stripes]) / (1 if is_geographic else 1000)
    for name in ("elevation", "velocity_x", "velocity_y", "salinity"):
        snapshot[name] = np.concatenate([stripe[name][-1] for stripe in stripes])
    snapshot["speed"] = np.hypot(snapshot["velocity_x"], snapshot["velocity_y"])
    return snapshot


def plot_map(axes: Any, snapshot: dict[str, Any], variable: str, title: str, colour_map: str) -> None:
    """Dry cells show the background colour."""
    values = snapshot[variable]
    minimum, maximum = np.nanpercentile(values, [2, 99.8 if variable == "speed" else 98])
    image = axes.tripcolor(snapshot["node_x"], snapshot["node_y"], snapshot["faces"], facecolors=values,
                           cmap=colour_map, vmin=minimum, vmax=maximum, antialiased=False)
    axes.figure.colorbar(image, ax=axes, shrink=0.85)
    is_geographic = snapshot["is_geographic"]
    axes.set(title=f"{title} at {snapshot['hours']:.1f} h", facecolor="#d9cfb8",
             aspect=1 / np.cos(np.radians(snapshot["node_y"].mean())) if is_geographic else 1,
             xlabel="longitude" if is_geographic else "km")
    axes.margins(0)


def plot_stations(axes: Any, output_directory: Path) -> None:
    paths = sorted(output_directory.glob("series_*.csv"))
    series = np.concatenate([np.atleast_1d(np.genfromtxt(path, delimiter=",", names=True)) for path in paths])
    for name in series.dtype.names or ():
        if name.startswith("elevation_"):
            axes.plot(series["time"] / 3600, series[name], label=name.replace("elevation_", "station "))
    axes.set(xlabel="time (h)", ylabel="elevation (m)")
    axes.legend(loc="lower left")


def plot_history(axes: Any, path: Path) -> None:
    """A history has no stations, so this takes the deepest cell."""
    history = xarray.open_dataset(path, engine="zarr", decode_times=False)
    axes.plot(history["time"] / 3600, history["elevation"][:, int(np.argmax(history["depth"].values))])
    axes.set(xlabel="time (h)", ylabel="elevation of the deepest cell (m)")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="an --output-directory or a --history")
    parser.add_argument("image", type=Path, help="file to write, such as coastal.png")
    arguments = parser.parse_args()
    is_history = (arguments.output / ".zgroup").exists()
    snapshot = read_snapshot([arguments.output] if is_history else find_newest_stripes(arguments.output))
    figure, axes = plt.subplot_mosaic([[panel[0] for panel in PANELS], ["stations"] * len(PANELS)],
                                      height_ratios=[2, 1], figsize=(13, 6.2), layout="constrained")
    for variable, title, colour_map in PANELS:
        plot_map(axes[variable], snapshot, variable, title, colour_map)
    (plot_history if is_history else plot_stations)(axes["stations"], arguments.output)
    figure.savefig(arguments.image, dpi=90)


if __name__ == "__main__":
    main()
