#pragma once

#include "messaging/collectives.hpp"
