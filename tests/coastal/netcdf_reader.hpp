#pragma once

#include <gtest/gtest.h>
#include <netcdf.h>

#include <filesystem>
#include <vector>

namespace coastal {

inline std::vector<double> read_variable(const std::filesystem::path& path, const char* name, const char* dimension,
                                         std::size_t values_per_entry = 1) {
  int file_id = 0;
  int id = 0;
  std::size_t length = 0;
  EXPECT_EQ(nc_open(path.c_str(), NC_NOWRITE, &file_id), NC_NOERR) << path;
  EXPECT_EQ(nc_inq_dimid(file_id, dimension, &id), NC_NOERR) << dimension;
  EXPECT_EQ(nc_inq_dimlen(file_id, id, &length), NC_NOERR);
  std::vector<double> values(length * values_per_entry);
  EXPECT_EQ(nc_inq_varid(file_id, name, &id), NC_NOERR) << name;
  EXPECT_EQ(nc_get_var_double(file_id, id, values.data()), NC_NOERR);
  nc_close(file_id);
  return values;
}

}  // namespace coastal
