#pragma once

#include "common/fields.hpp"
#include "mesh/plan_service.hpp"

namespace coastal::mesh {

/// Creates the mesh fields, and blocks until tasks have filled them.
MeshFields distribute_mesh(reprise::Runtime& runtime, PlanService& service);

}  // namespace coastal::mesh
