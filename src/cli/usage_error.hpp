#pragma once

#include <stdexcept>

namespace reprise::cli {

/// The command line is invalid whatever the machine and its files are. The command exits with status 2.
class UsageError : public std::invalid_argument {
 public:
  using std::invalid_argument::invalid_argument;
};

}  // namespace reprise::cli
