// reprise-netcdf-reader answers the requests of one process on its standard input: see netcdf/protocol.hpp.
#include <fcntl.h>
#include <fmt/format.h>
#include <netcdf.h>
#include <netcdf_mem.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <cmath>
#include <csignal>
#include <list>
#include <map>
#include <nlohmann/json.hpp>
#include <vector>

#include "netcdf/protocol.hpp"

namespace reprise::netcdf {
namespace {

using nlohmann::json;

constexpr std::size_t max_open_file_count = 8;
/// After this time without a request, no file stays open.
constexpr int idle_milliseconds = 2000;
/// A smaller box is not worth a request.
constexpr std::size_t min_chunk_length = std::size_t{1} << 16;

void check_status(int status, std::string_view action) {
  if (status != NC_NOERR) throw std::runtime_error(fmt::format("netCDF cannot {}: {}", action, nc_strerror(status)));
}

struct NumberType {
  const char* data_type;
  json default_fill_value;  ///< Null where the conventions of NetCDF take it for a valid number.
};

const NumberType* find_number_type(nc_type type) {
  static const std::map<nc_type, NumberType> types{
      {NC_BYTE, {"|i1", nullptr}},          {NC_UBYTE, {"|u1", nullptr}},         {NC_SHORT, {"<i2", NC_FILL_SHORT}},
      {NC_USHORT, {"<u2", NC_FILL_USHORT}}, {NC_INT, {"<i4", NC_FILL_INT}},       {NC_UINT, {"<u4", NC_FILL_UINT}},
      {NC_INT64, {"<i8", NC_FILL_INT64}},   {NC_UINT64, {"<u8", NC_FILL_UINT64}}, {NC_FLOAT, {"<f4", NC_FILL_FLOAT}},
      {NC_DOUBLE, {"<f8", NC_FILL_DOUBLE}}};
  const auto entry = types.find(type);
  return entry != types.end() ? &entry->second : nullptr;
}

template <class T>
json read_numbers(int (*get_values)(int, int, const char*, T*), int file, int variable, const char* name,
                  std::size_t length) {
  std::vector<T> values(length);
  check_status(get_values(file, variable, name, values.data()), "read an attribute");
  json list = json::array();
  for (const T value : values) {
    const auto number = static_cast<double>(value);
    list.push_back(std::isfinite(number) ? json(value)
                                         : json(std::isnan(number) ? "NaN"
                                                : number > 0       ? "Infinity"
                                                                   : "-Infinity"));
  }
  return list;
}

/// Returns null for a user-defined type.
json read_attribute(int file, int variable, const char* name) {
  nc_type type = NC_NAT;
  std::size_t length = 0;
  check_status(nc_inq_att(file, variable, name, &type, &length), "read an attribute");
  json values;
  if (type == NC_CHAR) {
    std::string text(length, '\0');
    check_status(nc_get_att_text(file, variable, name, text.data()), "read an attribute");
    return text.substr(0, text.find('\0'));
  }
  if (type == NC_STRING) {
    std::vector<char*> texts(length);
    check_status(nc_get_att_string(file, variable, name, texts.data()), "read an attribute");
    for (const char* text : texts) values.push_back(text != nullptr ? text : "");
    nc_free_string(length, texts.data());
  } else if (type == NC_FLOAT || type == NC_DOUBLE) {
    values = read_numbers(nc_get_att_double, file, variable, name, length);
  } else if (type == NC_UINT64) {
    values = read_numbers(nc_get_att_ulonglong, file, variable, name, length);
  } else if (find_number_type(type) != nullptr) {
    values = read_numbers(nc_get_att_longlong, file, variable, name, length);
  }
  return values.size() == 1 ? values.front() : values;
}

json read_attributes(int file, int variable) {
  int count = 0;
  check_status(nc_inq_varnatts(file, variable, &count), "list attributes");
  json attributes = json::object();
  for (int index = 0; index < count; ++index) {
    std::array<char, NC_MAX_NAME + 1> name{};
    check_status(nc_inq_attname(file, variable, index, name.data()), "list attributes");
    attributes[name.data()] = read_attribute(file, variable, name.data());
  }
  return attributes;
}

/// Returns the shape of the boxes in which a variable is read: whole chunks of the file, and no further records.
std::vector<std::size_t> choose_chunk_shape(int file, int variable, const std::vector<std::size_t>& shape) {
  std::vector<std::size_t> chunk_shape(shape.size(), 1);
  int storage = NC_CONTIGUOUS;
  if (nc_inq_var_chunking(file, variable, &storage, chunk_shape.data()) != NC_NOERR || storage != NC_CHUNKED)
    std::ranges::fill(chunk_shape, 1);
  std::size_t length = 1;
  // The boxes of a record must not depend on the number of records, which may grow.
  for (std::size_t dimension = 0; dimension < shape.size(); ++dimension) {
    if (dimension != 0)
      chunk_shape[dimension] = std::max<std::size_t>(1, std::min(chunk_shape[dimension], shape[dimension]));
    length *= chunk_shape[dimension];
  }
  if (!shape.empty()) chunk_shape[0] = std::max<std::size_t>(1, std::min(chunk_shape[0], shape[0]));
  for (std::size_t dimension = shape.size(); dimension-- != 0 && shape[dimension] != 0;) {
    // The leading dimension may be that of records, of which a reader needs few at a time.
    const std::size_t max_length = dimension == 0 ? min_chunk_length / 8 : min_chunk_length;
    const std::size_t enlarged =
        std::min(chunk_shape[dimension] * std::max<std::size_t>(1, max_length / length), shape[dimension]);
    length = length / chunk_shape[dimension] * enlarged;
    chunk_shape[dimension] = enlarged;
  }
  return chunk_shape;
}

/// Returns the labels of a coordinate of text, or null for any other variable.
json read_labels(int file, int variable, nc_type type, const std::vector<std::size_t>& shape) {
  if (type == NC_STRING && shape.size() == 1) {
    std::vector<char*> texts(shape[0]);
    check_status(nc_get_var_string(file, variable, texts.data()), "read a coordinate");
    json labels = json::array();
    for (const char* text : texts) labels.push_back(text != nullptr ? text : "");
    nc_free_string(texts.size(), texts.data());
    return labels;
  }
  if (type != NC_CHAR || shape.size() != 2) return nullptr;
  std::string text(shape[0] * shape[1], '\0');
  check_status(nc_get_var_text(file, variable, text.data()), "read a coordinate");
  json labels = json::array();
  for (std::size_t index = 0; index < shape[0]; ++index) {
    const std::string label = text.substr(index * shape[1], shape[1]).c_str();
    labels.push_back(label.substr(0, label.find_last_not_of(' ') + 1));
  }
  return labels;
}

json describe_variables(int file) {
  int variable_count = 0;
  check_status(nc_inq_nvars(file, &variable_count), "list the variables");
  json variables = json::object();
  for (int variable = 0; variable < variable_count; ++variable) {
    std::array<char, NC_MAX_NAME + 1> name{};
    std::vector<int> dimension_ids(NC_MAX_VAR_DIMS);
    nc_type type = NC_NAT;
    int rank = 0;
    check_status(nc_inq_var(file, variable, name.data(), &type, &rank, dimension_ids.data(), nullptr),
                 "list the variables");
    const std::string variable_name = name.data();
    json& description = variables[variable_name];
    std::vector<std::size_t> shape(rank);
    std::vector<std::string> dimensions;
    for (int index = 0; index < rank; ++index) {
      check_status(nc_inq_dim(file, dimension_ids[index], name.data(), &shape[index]), "list the dimensions");
      dimensions.emplace_back(name.data());
    }
    const NumberType* number_type = find_number_type(type);
    int storage = NC_CONTIGUOUS;
    nc_inq_var_chunking(file, variable, &storage, nullptr);
    description = {{"dtype", number_type != nullptr ? number_type->data_type : "of text or of a user-defined type"},
                   {"is_virtual", storage == NC_VIRTUAL || storage == NC_UNKNOWN_STORAGE},  // The latter in 4.9.0.
                   {"fill_value", number_type != nullptr ? number_type->default_fill_value : json()},
                   {"shape", shape},
                   {"chunks", choose_chunk_shape(file, variable, shape)},
                   {"dimensions", dimensions},
                   {"attributes", read_attributes(file, variable)}};
    if (number_type == nullptr && rank != 0 && dimensions[0] == variable_name)
      description["attributes"][labels_attribute] = read_labels(file, variable, type, shape);
  }
  return variables;
}

/// The library reads zeros beyond the end of a file of the classic formats. So this reads the last value of each
/// variable from a mapping of the file, which other bytes follow.
std::string read_last_values(int descriptor, std::size_t size, char padding, const json& variables) {
  const std::size_t padded_size = size + (std::size_t{1} << 16);
  void* memory = mmap(nullptr, padded_size, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  const std::size_t mapped_size = size - size % static_cast<std::size_t>(getpagesize());
  char* tail = static_cast<char*>(memory) + mapped_size;
  if (memory == MAP_FAILED ||
      (mapped_size != 0 && mmap(memory, mapped_size, PROT_READ, MAP_PRIVATE | MAP_FIXED, descriptor, 0) == MAP_FAILED))
    check_system_call(-1, "mmap");
  check_system_call(mprotect(tail, padded_size - mapped_size, PROT_READ | PROT_WRITE), "mprotect");
  std::fill_n(tail, padded_size - mapped_size, padding);
  check_system_call(pread(descriptor, tail, size - mapped_size, static_cast<off_t>(mapped_size)), "read");
  std::string values;
  int file = -1;
  int status = nc_open_mem("mapping", NC_NOWRITE, padded_size, memory, &file);
  for (auto entry = variables.begin(); entry != variables.end() && status == NC_NOERR; ++entry) {
    std::vector<std::size_t> index = entry->at("shape");
    if (std::ranges::count(index, std::size_t{0}) != 0) continue;
    for (std::size_t& length : index) --length;
    int variable = 0;
    nc_inq_varid(file, entry.key().c_str(), &variable);
    values.append(sizeof(double), '\0');
    status = nc_get_var1(file, variable, index.data(), &values[values.size() - sizeof(double)]);
  }
  nc_close(file);
  munmap(memory, padded_size);
  return status == NC_NOERR ? values : std::string(1, padding);
}

class OpenFile {
 public:
  using Version = std::array<std::int64_t, 5>;

  OpenFile(Descriptor descriptor, const Version& version) : descriptor_(std::move(descriptor)), version_(version) {
    // HDF5 must resolve the path of the descriptor, which fails for a file that has lost its name.
    check_status(nc_open(fmt::format("/proc/self/fd/{}", descriptor_.get()).c_str(), NC_NOWRITE, &id_),
                 "open it, and it is no Zarr store either");
  }
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;
  ~OpenFile() { nc_close(id_); }

  static Version read_version(int descriptor) {
    struct stat status {};
    check_system_call(fstat(descriptor, &status), "fstat");
    return {status.st_size, static_cast<std::int64_t>(status.st_dev), static_cast<std::int64_t>(status.st_ino),
            status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
  }
  [[nodiscard]] const Version& get_version() const { return version_; }

  [[nodiscard]] std::string describe_content() const {
    const json variables = describe_variables(id_);
    int format = 0;
    check_status(nc_inq_format(id_, &format), "tell its format");
    const auto size = static_cast<std::size_t>(version_[0]);
    if (format != NC_FORMAT_NETCDF4 && format != NC_FORMAT_NETCDF4_CLASSIC &&
        read_last_values(descriptor_.get(), size, 0, variables) !=
            read_last_values(descriptor_.get(), size, 1, variables))
      throw std::runtime_error(fmt::format("it is truncated: its variables need more than its {} bytes", size));
    const json description{{"attributes", read_attributes(id_, NC_GLOBAL)}, {"variables", variables}};
    return description.dump(-1, ' ', true, json::error_handler_t::replace);
  }

  [[nodiscard]] std::string read_box(const json& request) const {
    const std::string name = request.at("variable");
    const std::string action = fmt::format("read \"{}\"", name);
    const std::vector<std::size_t> start = request.at("start");
    const std::vector<std::size_t> count = request.at("count");
    int variable = 0;
    int rank = 0;
    nc_type type = NC_NAT;
    std::size_t size = 0;
    check_status(nc_inq_varid(id_, name.c_str(), &variable), action);
    check_status(nc_inq_var(id_, variable, nullptr, &type, &rank, nullptr, nullptr), action);
    check_status(find_number_type(type) != nullptr && rank == std::ssize(count) ? nc_inq_type(id_, type, nullptr, &size)
                                                                                : NC_EBADTYPE,
                 action);
    for (const std::size_t length : count) size *= length;
    std::string values(size, '\0');
    check_status(nc_get_vara(id_, variable, start.data(), count.data(), values.data()), action);
    return values;
  }

 private:
  Descriptor descriptor_;
  Version version_;
  int id_ = -1;
};

/// `files` has the last used one first.
std::string answer_request(Message request, std::list<OpenFile>& files) {
  const OpenFile::Version version = OpenFile::read_version(request.file.get());
  const json box = json::parse(request.body);
  // A time stamp may not tell two versions apart, and HDF5 shares its state between the openings of one inode.
  files.remove_if([&](const OpenFile& file) {
    return file.get_version()[2] == version[2] && (box.empty() || file.get_version() != version);
  });
  const auto file = std::ranges::find(files, version, &OpenFile::get_version);
  if (file != files.end()) {
    files.splice(files.begin(), files, file);
  } else {
    files.emplace_front(std::move(request.file), version);
    if (files.size() > max_open_file_count) files.pop_back();
  }
  return box.empty() ? files.front().describe_content() : files.front().read_box(box);
}

void serve_requests() {
  setenv("HDF5_USE_FILE_LOCKING", "FALSE", 1);  // A lock would keep the program from writing the file later.
  setenv("NCRCENV_IGNORE", "1", 1);
  nc_set_chunk_cache(0, 1, 1);  // Each request is for whole chunks.
  std::list<OpenFile> files;
  while (true) {
    if (pollfd input{STDIN_FILENO, POLLIN, 0}; poll(&input, 1, idle_milliseconds) == 0) files.clear();
    std::optional<Message> request = receive_message(STDIN_FILENO);
    if (!request) return;
    try {
      send_message(STDIN_FILENO, false, answer_request(std::move(*request), files));
    } catch (const std::exception& error) {
      send_message(STDIN_FILENO, true, error.what());
    }
  }
}

}  // namespace
}  // namespace reprise::netcdf

int main() try {
  // The reader ends with its program, which may first save a checkpoint.
  for (const int signal : {SIGINT, SIGTERM, SIGHUP, SIGUSR1, SIGUSR2}) std::signal(signal, SIG_IGN);
  const int null_device = open("/dev/null", O_WRONLY);
  dup2(null_device, STDOUT_FILENO);
  dup2(null_device, STDERR_FILENO);
  closefrom(STDERR_FILENO + 1);
  const pid_t pid = chdir("/") == 0 ? fork() : -1;
  if (pid == 0) reprise::netcdf::serve_requests();
  if (pid > 0) reprise::netcdf::send_message(STDIN_FILENO, false, std::to_string(pid));
  std::_Exit(0);
} catch (const std::exception&) {
  return 1;
}
