#!/usr/bin/env bash
# Usage: create-fixtures.sh PREFIX DIRECTORY
# Saves run directories and expected outputs of the release that is installed in PREFIX. Never replace existing ones.
set -euo pipefail
sources=$(realpath "$(dirname "$0")")
target=$(realpath "$2")
export PATH=$1/bin:$PATH PKG_CONFIG_PATH=$1/lib/pkgconfig LD_LIBRARY_PATH=$1/lib
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

read -ra flags <<<"$(pkg-config --cflags --libs reprise)"
read -ra fortran_flags <<<"$(pkg-config --cflags --libs reprise-fortran)"
g++ -std=c++20 -O2 -ffile-prefix-map="$sources"/= "$sources/ring_program.cpp" -o cpp "${flags[@]}"
gcc -O2 -ffile-prefix-map="$sources"/= "$sources/ring_program.c" -o c "${flags[@]}"
gfortran -O2 "$sources/ring_program.f90" -o f90 "${fortran_flags[@]}"

for language in cpp c f90; do
  "./$language" >"$target/expected-$language.txt"
  options=(--nodes 2 --workers 1 --checkpoint-interval 0.05 --run-directory "run-$language")
  [[ $language != c ]] || options+=(--checkpoint-directory run-c)
  reprise run "${options[@]}" -- "./$language" >output &
  until grep -q '^70 ' output; do sleep 0.002; done
  kill -TERM $!
  wait $! || (($? == 143))
  rm -r output "run-$language"/node-*/tls
  cp -r "run-$language" "$target"
done
