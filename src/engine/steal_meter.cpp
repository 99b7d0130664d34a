#include "engine/steal_meter.hpp"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <locale>
#include <string>
#include <utility>

namespace reprise {

StealMeter::Times StealMeter::take_times() {
  std::ifstream file("/proc/stat");
  file.imbue(std::locale::classic());
  std::string label;
  std::int64_t user = 0, nice = 0, system = 0, idle = 0, iowait = 0, irq = 0, softirq = 0, steal = 0;
  if (!(file >> label >> user >> nice >> system >> idle >> iowait >> irq >> softirq >> steal)) return {};
  const bool is_first = running_tick_count_ == 0;
  const auto take_seconds = [=](std::int64_t& previous_count, std::int64_t count) {
    const std::int64_t difference = std::max<std::int64_t>(count - std::exchange(previous_count, count), 0);
    return is_first ? 0 : static_cast<float>(difference) / static_cast<float>(sysconf(_SC_CLK_TCK));
  };
  return {take_seconds(stolen_tick_count_, steal),
          take_seconds(running_tick_count_, user + nice + system + irq + softirq)};
}

}  // namespace reprise
