// The input files of the coastal model. The only permitted error is InputError.
#include <cmath>
#include <utility>

#include "common/record_reader.hpp"
#include "fuzz/targets.hpp"
#include "io/forcing_file.hpp"
#include "io/units.hpp"
#include "mesh/mesh.hpp"
#include "stream/node_context.hpp"

namespace reprise::fuzzing {
namespace {

constexpr const char* cartesian_mesh = R"(two triangles and a quadrilateral
3 6
1 0 0 10
2 1000 0 10
3 2000 0 1.5D1
4 0 1000 5
5 1000 1000 -1
6 2000 1000 2.5+001
1 3 1 2 5
2 3 1 5 4
3 4 2 3 6 5
1 ! open segments
3
3
1
2
3
2 = land segments
5
3 20
3
6
5
2 24
4 6 2.0 1.0 1.0
1 3 2.0 1.0 1.0
)";

constexpr const char* geographic_mesh =
    "\xEF\xBB\xBF"
    "across the antimeridian\r\n3,7\r\n1,179.9,50.1,10\r\n2,-179.9,50.1,10\r\n3,179.9,50.2,10\r\n4,-179.9,50.2,10\r\n"
    "5,179.5,51,1\r\n6,179.6,51,1\r\n7,179.5,51.1,1\r\n1,3,1,2,3\r\n2,3,2,3,4\r\n3,3,5,6,7\r\n";

/// An accepted mesh is also refined, partitioned and turned into fields.
void parse_mesh(std::string_view input) {
  try_parse<coastal::InputError>([&] {
    coastal::mesh::SourceMesh source = coastal::mesh::parse_mesh(input, "input");
    source.coordinates =
        input.size() % 4 < 2 ? coastal::mesh::Coordinates::cartesian : coastal::mesh::Coordinates::geographic;
    NodeContext context;
    context.options.is_sequential = true;
    Runtime runtime(std::move(context));
    coastal::mesh::create_mesh(runtime, coastal::mesh::create_mesh_input(source),
                               {.refinement_level = input.size() % 2 == 0 ? 0U : 1U, .tile_count = input.size() % 5});
    runtime.finish();
  });
}

void parse_forcing(std::string_view input) {
  try_parse<coastal::InputError>([&] {
    double previous_time = -INFINITY;
    for (const auto& record : coastal::io::parse_forcing(input, "input", {"America/New_York", 3600}).records) {
      require_property(record.time >= std::exchange(previous_time, record.time), "times do not decrease");
      require_property(std::abs(record.elevation) <= 20 && std::abs(record.wind_x) <= 96, "values are in range");
    }
  });
}

void parse_unit(std::string_view input) {
  const auto factor =
      coastal::io::find_unit_factor(static_cast<coastal::io::Dimension>(input.size() % 5), std::string(input));
  require_property(factor.value_or(1) > 0, "a factor is positive");
}

}  // namespace

std::vector<Target> list_coastal_targets() {
  return {
      {"mesh", parse_mesh, {cartesian_mesh, geographic_mesh}},
      {"forcing",
       parse_forcing,
       {"time,elevation\n0,0.1\n60,0.2\n", "# wind\n0 0 1 2\n1.5D2 -0.5 3 4\n",
        "Date;Time;\"Level (ft)\";wspd;wdir\n;;;kn;deg\n2024-03-01;00:00;0,1;3;270\n13/3/2024;1:00;1,2;4;0\n",
        "Units: cm\nTime zone: LST/LDT\n# missing = -1\ntime,level\n2021-11-07 01:30,-999\n2021-11-07 01:00,-1\n",
        "Time [hours since 2024-01-01 00:00 UTC-3]  Surge [ft]\n0 0\n1 NaN\n2 1\n",
        ("#YY MM DD hh mm WDIR WSPD TIDE\n#yr mo dy hr mn degT m/s ft\n2022 11 08 01 00 MM 0 MM\n2022 11 08 00 00 9 "
         "2 MM\n"),
        ("agency_cd\tdatetime\ttz_cd\t7_00060\n5s\t20d\t6s\t14n\nUSGS\t2022-11-07 19:00\tEST\t9\nUSGS\t2022-11-07 "
         "20:00\tEST\tIce\n"),
        "Cycle Date Time ASLVBG02\nNumber yyyy mm dd\n1) 2022/11/08 00:00:00 0.4M\n2) 2022/11/08 00:15:00 0.5T\n",
        "Date,Time (GMT),Preliminary,Verified,unit\n2024/03/01,00:00,-,0,m\n2024/03/01,02:00,1,-,m\n"}},
      {"unit", parse_unit, {"feet", "cubic feet per second", "km h-1", "(0.1 m)^3/s", "hours"}}};
}

}  // namespace reprise::fuzzing
