#!/usr/bin/env bash
# Usage: create-loop-fixture.sh PREFIX DIRECTORY
# Saves cases with loop state of the release that is installed in PREFIX, in loop.tar.xz and long-loop.tar.xz. The second
# has discarded a part of its wait log. Never replace an existing archive.
set -euo pipefail
sources=$(realpath "$(dirname "$0")")
target=$(realpath "$2")
export PATH=$1/bin:$PATH PKG_CONFIG_PATH=$1/lib/pkgconfig LD_LIBRARY_PATH=$1/lib
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
read -ra flags <<<"$(pkg-config --cflags --libs reprise)"
cp "$sources/forcing_program.cpp" .
g++ -std=c++20 -O2 forcing_program.cpp -o program "${flags[@]}"
mkdir open consumed
seq 100 >open/wind.txt
for index in 0 1 2 3; do echo $((index + 1)) >consumed/wind-$index.txt; done
for case in open consumed; do
  (cd $case && reprise run --nodes 2 --workers 1 --run-directory run -- ../program 40)
done
tar cJf "$target/loop.tar.xz" --owner=0 --group=0 --exclude={diagnostics,tls,pinned-code} open consumed
mkdir long
(cd long && seq 30100 >wind.txt && reprise run --workers 1 --run-directory run -- ../program 30000)
tar cJf "$target/long-loop.tar.xz" --owner=0 --group=0 --exclude={diagnostics,tls,pinned-code} long
