#!/bin/bash
set -e
ln -s inputs/mesh fort.14
ln -s inputs/wind fort.22
exec ../model fort.14 fort.22
