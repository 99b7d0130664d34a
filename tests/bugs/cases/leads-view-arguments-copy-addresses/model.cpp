// Changes the elements behind the arguments after each launch.
#include <array>
#include <cstdio>
#include <reprise/reprise.hpp>
#include <span>
#include <string>

namespace {

void add_values(reprise::ReadWrite<double> sum, std::span<const double, 2> values, std::wstring_view text) {
  sum[0] += values[0] + values[1] + text[1];
}

#ifdef HAS_STRUCTURE
struct Table {
  int count;
  std::span<const double> values;
};

void add_table(reprise::ReadWrite<double> sum, Table table) { sum[0] += table.values[0]; }
#endif

}  // namespace

int main() {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(2, 2);
  const auto sum = runtime.create_field<double>("sum", tiles);
  std::array<double, 2> values{};
  std::wstring text = L"ab";
  for (int step = 1; step <= 20; ++step) {
    values.fill(step);
    text[1] = step;
    runtime.launch<add_values>(sum[tiles[1]], std::span<const double, 2>(values), std::wstring_view(text));
#ifdef HAS_STRUCTURE
    runtime.launch<add_table>(sum[tiles[0]], Table{2, values});
#endif
  }
  std::printf("sum %g\n", runtime.read(sum[tiles[1]])[0]);
}
