#pragma once

#include "reprise/data.hpp"
#include "reprise/error.hpp"
#include "reprise/future.hpp"
#include "reprise/input_file.hpp"
#include "reprise/runtime.hpp"
#include "reprise/task.hpp"
#include "reprise/task_resources.hpp"
