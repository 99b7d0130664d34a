# `make conda-package` builds and tests this recipe with rattler-build.
package:
  name: reprise-runtime
  version: ${{ env.get("REPRISE_VERSION") }}

source:
  path: ../..

build:
  script:
    # The package gets the build of `pip install`. conda's flags would replace the release build's -O3 with -O2.
    - export CXXFLAGS="${CXXFLAGS/-O2/}" CMAKE_BUILD_PARALLEL_LEVEL=$CPU_COUNT
    - $PYTHON -m pip install --no-build-isolation --no-deps --verbose -Ccmake.define.CMAKE_DISABLE_FIND_PACKAGE_MPI=ON .

requirements:
  build:
    - ${{ compiler("c") }}
    - ${{ compiler("cxx") }}
    - ${{ compiler("fortran") }}
    - ${{ stdlib("c") }}
    - cmake
    - ninja
    - pkg-config
  host:
    - blosc
    - bzip2
    - cli11
    - cpp-httplib
    - elfutils
    - fmt
    - libabseil
    - libboost-devel
    - liblzma-devel
    - libnetcdf
    - libnghttp2
    - metis
    - nlohmann_json
    - openssl
    - pip
    - pybind11
    - python
    - scikit-build-core
    - scotch
    - udunits2
    - xxhash
    - zlib
    - zstd
  run:
    - etcd >=3.4
    - numpy
    - python

tests:
  - script:
      - bash check-installation.sh "$PREFIX" "$PREFIX/bin/python"
    files:
      recipe:
        - check-installation.sh

about:
  summary: Distributed task runtime that runs sequential programs across a cluster
