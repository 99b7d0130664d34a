#!/bin/bash
set -e
mkdir inputs
cp mesh inputs/
sleep 1  # All nodes get here before rank 0 continues.
chmod -R a-w inputs
exec ../model inputs/mesh
