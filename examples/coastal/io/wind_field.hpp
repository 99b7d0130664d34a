// Wind on a grid with a time axis, as ERA5 has it, interpolated bilinearly to the cells of the mesh.
#pragma once

#include <string>

#include "common/wind.hpp"

namespace coastal::io {

/// Returns the date of the first record in the files that match `pattern`, in seconds since 1970. Blocks.
double read_first_wind_date(reprise::Runtime& runtime, const std::string& pattern);

class WindField {
 public:
  /// `runtime` must outlive this. `start_date` is that of model time 0, in seconds since 1970. Blocks, and
  /// throws InputError if the files do not suit the mesh.
  WindField(reprise::Runtime& runtime, const MeshFields& mesh, std::string pattern, double start_date,
            double maximum_gap);

  const WindFields& load_wind(double time);

 private:
  reprise::Runtime& runtime_;
  std::string pattern_;
  reprise::ForcingOptions options_;
  WindFields fields_;
};

}  // namespace coastal::io
