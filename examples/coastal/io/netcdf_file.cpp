#include "io/netcdf_file.hpp"

#include <fmt/format.h>
#include <netcdf.h>

#include <algorithm>
#include <mutex>
#include <stdexcept>
#include <utility>

namespace coastal::io {
namespace {

template <class T>
constexpr nc_type netcdf_type = std::is_same_v<T, int> ? NC_INT : (std::is_same_v<T, float> ? NC_FLOAT : NC_DOUBLE);

class NetcdfWriter {
 public:
  explicit NetcdfWriter(const char* path) : path_(path) {
    std::size_t buffer_size = std::size_t{1} << 20;
    check_status(nc__create(path, NC_64BIT_OFFSET, 0, &buffer_size, &file_id_));
  }
  ~NetcdfWriter() {
    if (file_id_ >= 0) nc_abort(file_id_);
  }
  NetcdfWriter(const NetcdfWriter&) = delete;
  NetcdfWriter& operator=(const NetcdfWriter&) = delete;

  void write_and_close(const NetcdfFile& file) {
    check_status(nc_set_fill(file_id_, NC_NOFILL, nullptr));
    std::map<std::string, int> dimension_ids;
    for (const auto& [name, length] : file.dimensions) {
      check_status(nc_def_dim(file_id_, name.c_str(), length, &dimension_ids[name]));
    }
    write_attributes(NC_GLOBAL, file.attributes);
    std::vector<int> variable_ids;
    for (const auto& variable : file.variables) variable_ids.push_back(define_variable(variable, dimension_ids));
    check_status(nc_enddef(file_id_));
    for (std::size_t index = 0; index < variable_ids.size(); ++index) {
      const NetcdfFile::Variable& variable = file.variables[index];
      std::vector<std::size_t> counts;
      for (const auto& name : variable.dimensions) counts.push_back(std::max<std::size_t>(file.dimensions.at(name), 1));
      const std::vector<std::size_t> starts(counts.size());
      const void* data = std::visit([](const auto& values) -> const void* { return values.data(); }, variable.values);
      check_status(nc_put_vara(file_id_, variable_ids[index], starts.data(), counts.data(), data));
    }
    check_status(nc_close(std::exchange(file_id_, -1)));
  }

 private:
  void check_status(int status) const {
    if (status != NC_NOERR) throw std::runtime_error(fmt::format("cannot write {}: {}", path_, nc_strerror(status)));
  }

  int define_variable(const NetcdfFile::Variable& variable, const std::map<std::string, int>& dimension_ids) {
    std::vector<int> ids;
    for (const auto& name : variable.dimensions) ids.push_back(dimension_ids.at(name));
    const nc_type type = std::visit([]<class T>(const std::vector<T>&) { return netcdf_type<T>; }, variable.values);
    int variable_id = 0;
    check_status(
        nc_def_var(file_id_, variable.name.c_str(), type, static_cast<int>(ids.size()), ids.data(), &variable_id));
    write_attributes(variable_id, variable.attributes);
    return variable_id;
  }

  void write_attributes(int variable_id, const NetcdfFile::Attributes& attributes) {
    for (const auto& attribute : attributes) {
      const auto write_value = [&]<class T>(const T& value) {
        if constexpr (std::is_same_v<T, std::string>) {
          return nc_put_att_text(file_id_, variable_id, attribute.first.c_str(), value.size(), value.data());
        } else {
          using Number = std::conditional_t<std::is_integral_v<T>, int, float>;
          const auto number = static_cast<Number>(value);
          return nc_put_att(file_id_, variable_id, attribute.first.c_str(), netcdf_type<Number>, 1, &number);
        }
      };
      check_status(std::visit(write_value, attribute.second));
    }
  }

  const char* path_;
  int file_id_ = -1;
};

}  // namespace

void write_netcdf_file(const NetcdfFile& file, const char* path) {
  static std::mutex library_mutex;
  const std::scoped_lock lock(library_mutex);
  NetcdfWriter(path).write_and_close(file);
}

}  // namespace coastal::io
