#!/bin/bash
set -e
mv output archive
ln -s archive output
exec ../model
