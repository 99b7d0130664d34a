// load_forcing and load_fields on several nodes, with NetCDF files that xarray writes.
#include "packaging/installed_package.hpp"

namespace reprise::testing {
namespace {

/// `write_day DAY [OFFSET]` writes four records. A step takes half an hour, so a day has 48.
class ForcingRuns : public InstalledPackage {
 protected:
  std::string run_with_model(const std::string& script) {
    return run_script("python=" REPRISE_PYTHON R"script(
write_day() {
  $python - "$@" 0 <<'END'
import sys, numpy, xarray
hours = 24 * int(sys.argv[1]) + 6 * numpy.arange(4)
wind = numpy.add.outer(hours**2 + int(sys.argv[2]), numpy.arange(120000.0)).reshape(4, 300, 400)
time = ("time", hours, {"units": "hours since 1970-01-01"})
xarray.Dataset({"wind": (("time", "y", "x"), wind)}, {"time": time}).to_netcdf(f"forcing/day{sys.argv[1]}.nc")
END
}
cat > model.py <<'END'
import os, pathlib, signal, sys, time, reprise
def add_wind(state: reprise.ReadWrite, wind: reprise.Read):
    state += wind
def crash_once(state: reprise.Read):
    marker = pathlib.Path(os.environ.get("CRASH_MARKER", "."))
    if not marker.exists():
        marker.touch()
        while os.path.exists("gate/closed"):
            time.sleep(0.01)
        os.kill(os.getpid(), signal.SIGKILL)
runtime = reprise.Runtime()
tiles = runtime.create_partition(120000, 6)
state, wind = runtime.create_field("state", tiles), runtime.create_field("wind", tiles)
runtime.load_fields("initial.nc", {"wind": state}, record=1)
step = 0
while step < int(sys.argv[1]):
    (step,) = runtime.register_loop_state(step)
    print("iteration", step, file=sys.stderr)
    runtime.load_forcing("forcing/*.nc", {"wind": wind}, tiles, 1800 * step)
    runtime.launch_index(add_wind, 6, state[tiles], wind[tiles])
    step += 1
    if step % 30 == 0:
        runtime.wait(runtime.request_checkpoint())
    if step == 55:
        runtime.launch(crash_once, state[tiles[5]])
print(runtime.compute_checksum())
END
mkdir forcing; write_day 0; write_day 1; cp forcing/day0.nc initial.nc
)script" + script);
  }
};

TEST_F(ForcingRuns, ARecoveryAndAnExtensionWithNewFilesEqualTheSequentialRun) {
  const std::string output = run_with_model(R"script(
CRASH_MARKER=crashed reprise run --nodes 3 --workers 2 --run-directory run --report report.json -- \
  $python model.py 70 > /dev/null 2> errors
jq '.recoveries[0].resumed_position > 0, .tasks_replayed > .tasks_analyzed' report.json
write_day 2
$python model.py 130 > expected 2> errors
rm forcing/day0.nc  # A resume reads no earlier record.
reprise run --nodes 2 --workers 1 --run-directory run --resume -- $python model.py 130 2> errors | diff expected -
grep -c '^iteration 20$' errors || true)script");
  EXPECT_EQ(output, "true\ntrue\n0\n");
}

TEST_F(ForcingRuns, ARepeatedReadThatDiffersStopsTheRun) {
  const std::string output = run_with_model(R"script(
reprise run --nodes 2 --workers 1 --run-directory run -- $python model.py 70 > /dev/null 2> errors
write_day 1 5
reprise run --run-directory run --resume -- $python model.py 80 2> errors || grep -c 'day1.nc has changed' errors)script");
  EXPECT_EQ(output, "1\n");
}

TEST_F(ForcingRuns, AFileThatHasChangedBeforeARecoveryStopsTheRun) {
  const std::string output = run_with_model(R"script(
write_day 1 5; mv forcing/day1.nc changed.nc; write_day 1
touch -r forcing/day1.nc changed.nc
mkdir gate; touch gate/closed
REPRISE_DIRECT_PATHS=gate CRASH_MARKER=gate/reached reprise run --nodes 2 --workers 1 --run-directory run -- \
  $python model.py 70 > /dev/null 2> errors &
while [ ! -e gate/reached ]; do kill -0 $!; sleep 0.05; done
cp --preserve=timestamps changed.nc forcing/day1.nc  # It keeps its inode, its size and its modification time.
rm gate/closed
wait $! || grep -c 'day1.nc has changed' errors)script");
  EXPECT_EQ(output, "1\n");
}

/// `write_series NAME FIRST END [OFFSET]` writes or appends those hourly records. The model prints the sum of the wind
/// at the half hours before its first argument, has checkpoints every 10 hours, and kills itself once at hour 15.
class ChangingForcing : public InstalledPackage {
 protected:
  std::string run_with_model(const std::string& script) {
    return run_script("python=" REPRISE_PYTHON R"script(
write_series() {
  $python - "$@" 0 <<'END'
import os, sys, netCDF4, numpy, xarray
path, hours = sys.argv[1], numpy.arange(int(sys.argv[2]), int(sys.argv[3]))
wind = numpy.add.outer(hours + float(sys.argv[4]), numpy.zeros(4))
dataset = xarray.Dataset({"wind": (("time", "x"), wind)}, {"time": ("time", hours, {"units": "hours since 1970-01-01"})})
if not os.path.exists(path):
    dataset.to_netcdf(path, unlimited_dims="time") if path.endswith(".nc") else dataset.to_zarr(path, encoding={"wind": {"chunks": (7, 2)}})
elif path.endswith(".nc"):
    with netCDF4.Dataset(path, "a") as file:
        file["time"][hours[0]:hours[-1] + 1], file["wind"][hours[0]:hours[-1] + 1] = hours, wind
else:
    import zarr
    store = zarr.open_group(path)
    length = max(hours[-1] + 1, len(store["time"]))
    store["time"].resize((length,)), store["wind"].resize((length, 4))
    store["time"][hours[0]:hours[-1] + 1], store["wind"][hours[0]:hours[-1] + 1] = hours, wind
END
}
cat > model.py <<'END'
import os, pathlib, signal, sys, time, reprise
def add_wind(total: reprise.ReadWrite, wind: reprise.Read) -> None:
    total += wind
def crash_once(total: reprise.ReadWrite) -> None:
    if os.path.exists("gate/closed"):
        pathlib.Path("gate/reached").touch()
        while os.path.exists("gate/closed"):
            time.sleep(0.01)
        os.kill(os.getpid(), signal.SIGKILL)
runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
total, wind = runtime.create_field("total", tiles), runtime.create_field("wind", tiles)
for hour in range(int(sys.argv[1])):
    runtime.load_forcing("forcing/*", {"wind": wind}, tiles, 3600 * hour + 1800)
    runtime.launch_index(add_wind, 2, total[tiles], wind[tiles])
    if hour % 10 == 9:
        runtime.wait(runtime.request_checkpoint())
    if hour == 15:
        runtime.launch(crash_once, total[tiles[1]])
        total[3]
print(total[3])
END
export REPRISE_DIRECT_PATHS=gate
run_model() { reprise run --nodes 2 --workers 1 --run-directory run "${@:2}" -- $python model.py $1 2> errors; }
# Runs the command of the arguments before the failure.
run_with_failure() {
  rm -rf gate run; mkdir gate; touch gate/closed
  run_model 30 & local launcher=$!
  while [ ! -e gate/reached ]; do kill -0 $launcher; sleep 0.05; done
  "$@"; rm gate/closed
  wait $launcher || grep -c 'forcing/a.* has changed' errors
}
for extension in nc zarr; do
  rm -rf forcing run; mkdir forcing; file=forcing/a.$extension
)script" + script + "\ndone");
  }
};

TEST_F(ChangingForcing, AResumeAcceptsAnyChangeThatLeavesTheUsedValues) {
  const std::string output = run_with_model(R"script(
write_series $file 0 12; write_series $file 12 15 100
run_model 10
write_series $file 12 35
run_model 20 --resume
cp -r forcing copy; rm -r forcing; mv copy forcing
run_model 20 --resume
write_series $file 2 3 0.5
run_model 20 --resume || grep -c "$file has changed" errors
run_model 30 --resume --accept-changed-program
run_model 31 --resume)script");
  const std::string expected = "50.0\n200.0\n200.0\n1\n450.0\n480.5\n";
  EXPECT_EQ(output, expected + expected);
}

TEST_F(ChangingForcing, ARecoveryAcceptsAppendedRecordsAndFilesButNoChangeOfAUsedValue) {
  const std::string output = run_with_model(R"script(
write_series $file 0 20
extend_forcing() { write_series $file 20 25; write_series forcing/b.$extension 25 31; }
run_with_failure extend_forcing
run_with_failure write_series $file 13 14 0.5
run_with_failure write_series $file 3 4 0.5)script");
  EXPECT_EQ(output, "450.0\n1\n1\n450.0\n1\n1\n");
}

TEST_F(InstalledPackage, ForcingFollowsTheFilesAndLinksThatTheProgramChanges) {
  const std::string output = run_script(R"script(
cat > model.py <<'END'
import os, netCDF4, reprise
def write_wind(path: str, speed: float, hours: tuple[int, ...] = (0, 2)) -> None:
    with netCDF4.Dataset(path, "w", format="NETCDF3_CLASSIC") as dataset:
        dataset.createDimension("time", len(hours))
        dataset.createDimension("x", 4)
        dataset.createVariable("time", "f8", ("time",)).units = "seconds since 1970-01-01"
        dataset["time"][:] = hours
        dataset.createVariable("wind", "f8", ("time", "x"))[:] = speed
def add_wind(total: reprise.ReadWrite, wind: reprise.Read) -> None:
    total[:] = 10 * total + wind
if not os.path.exists("data"):
    os.makedirs("data"), os.makedirs("forcing"), write_wind("data/a.nc", 1), os.symlink("../data/a.nc", "forcing/a.nc")
    raise SystemExit
runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
total, wind = runtime.create_field("total", tiles), runtime.create_field("wind", tiles)
def append_digit() -> None:
    runtime.load_forcing("forcing/*.nc", {"wind": wind}, tiles, 1)
    runtime.launch_index(add_wind, 2, total[tiles], wind[tiles])
append_digit()
write_wind("data/a.nc", 2), append_digit()
write_wind("data/b.nc", 3), os.remove("forcing/a.nc"), os.symlink("../data/b.nc", "forcing/a.nc"), append_digit()
with netCDF4.Dataset("data/b.nc", "a") as dataset:
    for speed in (4, 5):
        dataset["wind"][:] = speed
        dataset.sync(), append_digit()
write_wind("forcing/c.nc", 6, (1,)), append_digit()
os.rename("forcing", "old"), os.rename("data", "forcing"), os.remove("forcing/b.nc"), append_digit()
print(total[:].tolist())
END
)script" REPRISE_PYTHON R"script( model.py
reprise run --nodes 2 --workers 2 --run-directory run -- )script" REPRISE_PYTHON " model.py 2> errors");
  EXPECT_EQ(output, "[1234562.0, 1234562.0, 1234562.0, 1234562.0]\n");
}

}  // namespace
}  // namespace reprise::testing
