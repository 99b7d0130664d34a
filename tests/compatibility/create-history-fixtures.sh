#!/usr/bin/env bash
# Usage: create-history-fixtures.sh PREFIX DIRECTORY
# Saves runs with histories and forcing under the release in PREFIX, in histories.tar.xz. Never replace an existing one.
set -euo pipefail
# Private namespaces keep this machine's name and paths out of the archive.
if [[ $1 != --isolated ]]; then exec unshare --map-root-user --uts --net --mount "$0" --isolated "$@"; fi
sources=$(realpath "$(dirname "$0")")
prefix=$(realpath "$2")
target=$(realpath "$3")
work=/srv
hostname localhost
ip link set lo up
mount -t tmpfs tmpfs $work
cd $work
cp -a "$prefix" reprise
cp "$sources/history_program.py" .
PYTHONPATH=$(echo $work/reprise/lib/python*/*-packages)
export PATH=$work/reprise/bin:/usr/bin:/bin PYTHONPATH PYTHONDONTWRITEBYTECODE=1
program=(python3 "$work/history_program.py")
options=(--workers 1 --run-directory run)

mkdir inputs
PYTHONPATH=$sources/../bugs/programs:$sources/../bugs python3 - <<'PYTHON'
import netCDF4, numpy, pathlib
from coastal_inputs import write_mesh, write_wind

for day in range(4):
    with netCDF4.Dataset(f"inputs/wind-{day}.nc", "w", format="NETCDF3_CLASSIC") as dataset:
        dataset.createDimension("time", 8)
        dataset.createDimension("x", 12)
        dataset.createVariable("time", "f8", ("time",)).units = "hours since 2024-01-01"
        dataset["time"][:] = 24 * day + 3 * numpy.arange(8)
        dataset.createVariable("u10", "f4", ("time", "x"))[:] = numpy.arange(96).reshape(8, 12) % 7 + day
write_mesh(pathlib.Path("inputs/fort.14"), numpy.linspace(5, 5.5, 9), numpy.linspace(54, 54.5, 9))
write_wind(pathlib.Path("inputs/era5.nc"), range(0, 49, 6), [4, 5.2, 6], [55, 54.3, 53], lambda x, y: x + y - 50)
PYTHON

enter_case() {
  cp -a "$work/inputs" "$work/$1"
  cd "$work/$1"
}

wait_for_step() { until grep -qs "^$1 " stdout.txt; do sleep 0.002; done; }

enter_case finished
reprise run --nodes 3 "${options[@]}" -- "${program[@]}" 42 >stdout.txt

enter_case stopped
reprise run --nodes 3 "${options[@]}" -- "${program[@]}" 120 >stdout.txt &
wait_for_step 32
kill $!
wait $! || (($? > 128))

# The history has records after the newest checkpoint.
enter_case killed
reprise run --nodes 3 "${options[@]}" --checkpoint-interval 0 -- "${program[@]}" 120 >stdout.txt &
until [[ -e history.zarr/level/7.0 ]]; do sleep 0.002; done
kill -KILL $!
wait $! || (($? > 128))
sleep 5

# Only nodes that were added hold the checkpoints.
enter_case drained
reprise run --nodes 2 "${options[@]}" -- "${program[@]}" 180 >stdout.txt &
wait_for_step 6
reprise resize --run-directory run --nodes 5
reprise drain --run-directory run 0 1
wait_for_step 32
kill $!
wait $! || (($? > 128))

enter_case coastal
reprise run --nodes 2 "${options[@]}" -- coastal --mesh fort.14 --coordinates geographic --wind-field era5.nc \
  --start-date 2024-01-02 --history history.zarr --snapshot-interval 10 --steps 25 >stdout.txt

cd "$work"
tar cJf "$target/histories.tar.xz" --format=posix --owner=0 --group=0 --exclude={diagnostics,tls,pinned-code,etcd} \
  inputs finished stopped killed drained coastal
