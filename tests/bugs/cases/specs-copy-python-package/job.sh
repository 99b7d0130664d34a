#!/bin/bash
set -e
mkdir results
cp -r diagnostics results/sources
exec ../model
