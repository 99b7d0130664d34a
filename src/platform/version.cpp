#include "platform/version.hpp"

namespace reprise {

std::string get_version() { return REPRISE_VERSION; }

}  // namespace reprise
