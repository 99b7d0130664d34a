#pragma once

#include "messaging/divergence_detector.hpp"
