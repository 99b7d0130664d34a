// load_fields with a record, on several nodes and in each language, from a store that xarray writes.
#include "packaging/installed_package.hpp"

namespace reprise::testing {
namespace {

/// "wind" has the value `record * 1000000 + cell`, and a record has several pieces.
class StoreRecords : public InstalledPackage {
 protected:
  void SetUp() override {
    InstalledPackage::SetUp();
    run_script(REPRISE_PYTHON R"script( - <<'END'
import numpy, xarray, zarr
wind = numpy.add.outer(1e6 * numpy.arange(8), numpy.arange(240000)).reshape(8, 400, 600)
options = {} if zarr.__version__.startswith("2.") else {"zarr_format": 2}
xarray.Dataset({"wind": (("time", "y", "x"), wind)}).to_zarr(
    "forcing.zarr", encoding={"wind": {"chunks": (3, 100, 300)}}, **options)
END)script");
  }
};

TEST_F(StoreRecords, RecoveryAndResumeEqualTheSequentialRun) {
  const std::string output = run_script(R"script(
cat > model.cpp <<'END'
#include <csignal>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <reprise/reprise.hpp>
void add_wind(reprise::ReadWrite<double> state, reprise::Read<double> wind) {
  for (std::size_t cell = 0; cell < state.size(); ++cell) state[cell] = 2 * state[cell] + wind[cell];
}
void crash_once(reprise::Read<double>) {
  const char* marker = std::getenv("CRASH_MARKER");
  if (marker == nullptr || std::filesystem::exists(marker)) return;
  std::ofstream(marker).close();
  std::raise(SIGKILL);
}
int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(240000, 6);
  const auto state = runtime.create_field<double>("state", tiles), wind = runtime.create_field<double>("wind", tiles);
  int record = 0;
  for (; record < std::atoi(arguments[1]); ++record) {
    if (arguments[2] == std::string("jump")) runtime.register_loop_state(record);
    runtime.load_fields("forcing.zarr", {{"wind", wind}}, record);
    runtime.launch_index<add_wind>(6, state[tiles], wind[tiles]);
    if (record == 2 || record == 5) runtime.wait(runtime.request_checkpoint());
    if (record == 3) runtime.launch<crash_once>(state[tiles[5]]);
  }
  if (record != 8) return 0;
  const double last_value = runtime.read(state[tiles.get_whole()]).back();
  std::printf("%.1f %lu\n", last_value, runtime.compute_checksum());
}
END
g++ -std=c++20 model.cpp -o model $(pkg-config --cflags --libs reprise)
reprise run --sequential -- ./model 8 jump > expected
for mode in jump replay; do
  CRASH_MARKER=crashed-$mode reprise run --nodes 3 --workers 1 --run-directory $mode --report report.json -- \
    ./model 6 $mode
  jq '.recoveries[0].resumed_position > 0' report.json
done
rm forcing.zarr/wind/0.*  # A resume reads no earlier record.
for mode in jump replay; do
  reprise run --nodes 2 --workers 1 --run-directory $mode --resume -- ./model 8 $mode | diff expected -
done
cut -d ' ' -f 1 expected)script");
  EXPECT_EQ(output, "true\ntrue\n308199745.0\n");
}

TEST_F(StoreRecords, CCountsFromZeroAndFortranFromOne) {
  const std::string output = run_script(R"script(
cat > model.c <<'END'
#include <reprise/reprise.h>
#include <stdio.h>
int main(void) {
  reprise_initialize();
  const reprise_field wind = reprise_create_field("wind", reprise_create_partition(240000, 5), REPRISE_DOUBLE, 1);
  const reprise_named_field fields[] = {{"wind", wind, "y=400 x=600"}};
  double value = 0;
  reprise_load_record("forcing.zarr", fields, 1, 4);
  reprise_read_field(wind, reprise_create_range(239999, 240000), REPRISE_VALUE(value));
  printf("%.0f\n", value);
}
END
cat > model.f90 <<'END'
program model
  use reprise
  implicit none
  type(reprise_field) :: wind
  double precision :: values(1)
  character(8) :: argument
  integer :: record
  call get_command_argument(1, argument)
  read (argument, *) record
  call reprise_initialize()
  wind = reprise_create_field('wind', reprise_create_partition(240000, 5), reprise_real64)
  call reprise_load_fields('forcing.zarr', [reprise_named_field('wind', wind, 'x=600 y=400')], record=record)
  call reprise_read_field(wind, reprise_create_range(240000, 240000), values)
  print '(i0)', nint(values)
end program
END
gcc model.c -o c_model $(pkg-config --cflags --libs reprise)
gfortran model.f90 -o fortran_model $(pkg-config --cflags --libs reprise-fortran)
reprise run --nodes 3 --workers 1 -- ./c_model
reprise run --nodes 3 --workers 1 -- ./fortran_model 8
./fortran_model 0 2> errors || grep -o 'record is 0.*' errors
./fortran_model 9 2> errors || grep -o 'no record 8 (counted from 0)' errors)script");
  EXPECT_EQ(output, "4239999\n7239999\nrecord is 0, but must be at least 1\nno record 8 (counted from 0)\n");
}

}  // namespace
}  // namespace reprise::testing
