// The examples that read forcing and write a history, against their sequential runs.
#include "packaging/installed_package.hpp"

namespace reprise::testing {
namespace {

using ModelData = InstalledPackage;

TEST_F(ModelData, TheFortranBasinSurvivesAKillAndIsExtendedOnOtherNodes) {
  const std::string output = run_script("python=" REPRISE_PYTHON R"script(
$python $source/examples/basin/write_wind.py
$build/bin/basin 400 > expected; mv basin.zarr expected.zarr
# The first process of rank 0 is killed at its 20th rename, while it appends a record.
cat > wrapper <<'END'
mkdir started/$PPID 2> /dev/null || exec "$@"
exec strace -f -o /dev/null -e trace=/^rename -e inject=/^rename:signal=KILL:when=20 "$@"
END
mkdir started
REPRISE_DIRECT_PATHS=started reprise run --nodes 3 --workers 1 --standby off --run-directory run --report report.json -- \
  sh wrapper $build/bin/basin 300 > /dev/null
jq '.recoveries | length' report.json
reprise run --nodes 2 --workers 2 --run-directory run --resume -- $build/bin/basin 400 | diff expected -
diff -r expected.zarr basin.zarr
reprise export --run-directory run export.zarr > /dev/null
cut -d , -f 1 expected
$python - <<'END'
import numpy, xarray
history, state = xarray.open_zarr("basin.zarr"), xarray.open_zarr("export.zarr")
print(history.u.shape, history.time.values[-1].astype("M8[h]"), float(history.u.max()) > 0.1)
print(numpy.array_equal(history.wet.fillna(0), state.wet), state.u.shape)
END)script");
  EXPECT_EQ(output, "1\n22 tiles\n(11, 8, 64, 97) 2024-03-03T18 True\nTrue (8, 64, 97)\n");
}

TEST_F(ModelData, AllLanguagesDescribeTheForcingAndWriteTheSameHistory) {
  const std::string output = run_script("python=" REPRISE_PYTHON R"script(
$python - <<'END'
import numpy, xarray
xarray.Dataset({"wind": (("time", "north", "east"), numpy.arange(3 * 5 * 7.0).reshape(3, 5, 7) ** 2, {"units": "m/s"})},
               {"time": ("time", [1, 2, 3], {"units": "minutes since 1970-01-01"}),
                "east": ("east", numpy.arange(7.0) + 10, {"units": "km"})}).to_netcdf("forcing.nc")
END
$build/bin/records-cpp 70 30 2 > expected; mv history.zarr expected.zarr
for program in $build/bin/records-{c,fortran} "$python $source/benchmarks/data/records.py"; do
  $program 70 30 2 | diff --ignore-case expected -
  diff -r expected.zarr history.zarr; rm -r history.zarr
done
cat > describe.f90 <<'END'
use reprise
type(reprise_forcing_description) :: wind
call reprise_initialize()
wind = reprise_describe_forcing('forcing.nc', 'wind', time_units='minutes since 1970-01-01')
print '(*(g0, :, 1x))', nint(wind%last_time), trim(wind%units), trim(wind%axes(1)%units), &
  nint(wind%axes(1)%coordinates), size(wind%axes(2)%coordinates)
end
END
gfortran describe.f90 $(pkg-config --cflags --libs reprise-fortran) -o describe; ./describe
$python - <<'END'
import reprise, xarray
wind = reprise.Runtime().describe_forcing("forcing.nc", "wind", time_units="minutes since 1970-01-01")
print(int(wind.last_time), wind.units, wind.axes[1].units, *wind.axes[1].coordinates.astype(int), wind.axes[0].coordinates.size)
stored = xarray.open_zarr("expected.zarr").wind
print(*stored.dims, f"{float(stored[1, 0, 0]):.2f}")  # 59 s after the first record: 35 ** 2 * 59 / 60.
END)script");
  EXPECT_EQ(output, "3 m/s km 10 11 12 13 14 15 16 0\n3 m/s km 10 11 12 13 14 15 16 0\ntime north east 1204.58\n");
}

TEST_F(ModelData, RandomSeriesEqualTheReferenceInAllLanguages) {
  const std::string output = run_script("python=" REPRISE_PYTHON R"script(
g++ -std=c++20 $source/tests/python/forcing_reader.cpp $(pkg-config --cflags --libs reprise) -o cpp-reader
gfortran $source/tests/python/forcing_reader.f90 $(pkg-config --cflags --libs reprise-fortran) -o fortran-reader
$python -B $source/tests/python/random_forcing.py 0 24 ./cpp-reader ./fortran-reader)script");
  EXPECT_EQ(output, "24 series\n");
}

TEST_F(ModelData, CoastalInterpolatesAWindFieldAndWritesAHistory) {
  const std::string output = run_script("python=" REPRISE_PYTHON R"script(
cat > basin.14 <<'END'
a closed basin across the prime meridian
2 4
1 -0.4 50.0 20
2 0.4 50.0 20
3 0.4 50.5 20
4 -0.4 50.5 20
1 3 1 2 3
2 3 1 3 4
END
$python - <<'END'
import numpy, xarray
latitude, longitude = numpy.arange(52, 48, -0.25), numpy.arange(0, 360, 0.25)
east = 10 + 8 * ((longitude + 180) % 360 - 180) + 12 * (latitude[:, None] - 50)
wind = {name: (("valid_time", "latitude", "longitude"), numpy.array([values] * 3, "f4"), {"units": "m s**-1"})
        for name, values in (("u10", east), ("v10", 0 * east))}
time = numpy.datetime64("2024-03-01T06", "ns") + numpy.arange(3) * numpy.timedelta64(1, "D")
xarray.Dataset(wind, {"valid_time": time, "latitude": latitude, "longitude": longitude}).to_netcdf("era5.nc")
wind["v10"][1][:, 7, 0] = numpy.nan
xarray.Dataset(wind, {"valid_time": time, "latitude": latitude, "longitude": longitude}).to_netcdf("gap.nc")
END
model="coastal --mesh basin.14 --refine 4 --tiles 6 --tide-amplitude 0 --wind-field era5.nc --snapshot-interval 20"
$model --steps 1 --history first.zarr > /dev/null
$model --steps 1 --history implicit.zarr --solver implicit > /dev/null
$model --steps 70 --history history.zarr > /dev/null; mv history.zarr expected.zarr
options="--workers 1 --run-directory run --output-location coordinator"
reprise run --nodes 3 $options -- $model --steps 50 --history history.zarr > /dev/null
reprise run --nodes 2 $options --resume -- $model --steps 70 --history history.zarr > /dev/null
diff -r expected.zarr history.zarr
MPLCONFIGDIR=. $python $source/examples/coastal/plot_output.py history.zarr plot.png; test -s plot.png
coastal --wind-field era5.nc 2> errors > /dev/null || grep -o 'the mesh is Cartesian' errors
for solver in explicit implicit; do
  ${model/era5/gap} --solver $solver 2> errors > /dev/null || grep -o -m 1 'a missing value' errors
done
$python - <<'END'
import numpy, xarray
history, first = xarray.open_zarr("history.zarr"), xarray.open_zarr("first.zarr", decode_times=False)
print(history.elevation.shape, history.time.encoding["units"], history.mesh.cf_role)
x, y = (first[name].values[first.face_nodes.values].mean(1) for name in ("node_x", "node_y"))
wind = 10 + 8 * x + 12 * (y - 50)
for store in first, xarray.open_zarr("implicit.zarr", decode_times=False):
    expected = float(store.time[0]) * 1.225 / 1025 * (0.75e-3 + 0.067e-3 * wind) * wind**2 / 20
    print(numpy.allclose(store.velocity_x[0], expected, rtol=1e-4, atol=0))
END)script");
  EXPECT_THAT(output, ::testing::MatchesRegex("the mesh is Cartesian\na missing value\na missing value\n.4, 512. "
                                              "seconds since 2024-03-01.06:00:00 mesh_topology\nTrue\nTrue\n"));
}

}  // namespace
}  // namespace reprise::testing
