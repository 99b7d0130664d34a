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

}  // namespace
}  // namespace reprise::testing
