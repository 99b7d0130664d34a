#!/usr/bin/env bash
# Checks that dependencies between the directories of src/ point one way: each includes only from those before it.
set -euo pipefail
cd "$(dirname "$0")/.."

layers=(platform encoding identity history files network checkpoint output netcdf zarr forcing data placement balancing analysis tracing diagnostics stream messaging execution
  engine supervision runtime explain cluster cli)

status=0
allowed=reprise
for layer in "${layers[@]}"; do
  allowed+="|$layer"
  if grep -rn '^#include "' "src/$layer" | grep -Ev "#include \"($allowed)/"; then status=1; fi
done
for directory in src/*/; do
  [[ " ${layers[*]} " == *" $(basename "$directory") "* ]] || { echo "$directory is not in the list of layers"; status=1; }
done
if grep -rn '^#include "' include | grep -v '#include "reprise/'; then status=1; fi
((status == 0)) || echo "The lines above break the order of layers: ${layers[*]}" >&2
if grep -rl 'fmt::join' benchmarks bindings examples src tests | xargs grep -L '<fmt/ranges.h>' | grep .; then
  echo "The files above use fmt::join, so they must include <fmt/ranges.h>" >&2
  status=1
fi
# Two classes of one name link without an error, and corrupt memory wherever their inline functions are not inlined.
mapfile -t headers < <(find include src -name '*.hpp')
if awk '/^namespace /{ scope = $2 } /^(class|struct) [A-Za-z]+ /{ print scope "::" $2 }' "${headers[@]}" | sort | uniq -d | grep .; then
  echo "Several headers define the classes above" >&2
  status=1
fi
exit "$status"
