// The interfaces of the four libraries. The C and Fortran ones take the handles of the C API.
#pragma once

#include <reprise/shared_runtime.hpp>

extern "C" {
/// light.c: sets the light of each cell at `hour`.
void update_light(const reprise_partition* tiles, reprise_field light, double hour);
/// plankton.f90: grows plankton, limited by light and by `biomass`, a future of the mean concentration.
void grow_plankton(const reprise_partition* tiles, reprise_field light, reprise_field plankton,
                   const reprise_future* biomass);
}

/// transport.cpp: moves `current` half a cell downstream around the ring, into `next`.
void advect_tracer(reprise::Runtime& runtime, const reprise::Partition& tiles, reprise::Field<double> current,
                   reprise::Field<double> next);
/// biomass.cpp: the mean of `plankton`.
reprise::Future<double> compute_biomass(reprise::Runtime& runtime, const reprise::Partition& tiles,
                                        reprise::Field<double> plankton);
