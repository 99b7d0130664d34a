# Names all missing libraries in one message. The directories that use them find them again.
set(missing_debian_packages)
set(missing_conda_packages)

# Records the packages unless one of the variables that the further arguments name is true.
function(reprise_require debian_package conda_package)
  foreach(variable ${ARGN})
    if(${variable})
      return()
    endif()
  endforeach()
  set(missing_debian_packages ${missing_debian_packages} ${debian_package} PARENT_SCOPE)
  set(missing_conda_packages ${missing_conda_packages} ${conda_package} PARENT_SCOPE)
endfunction()

macro(reprise_require_package name debian_package conda_package)
  find_package(${name} QUIET ${ARGN})
  reprise_require(${debian_package} ${conda_package} ${name}_FOUND)
endmacro()

# The further arguments name the results of other ways to find the library.
macro(reprise_require_module name debian_package conda_package)
  set(is_module_found FALSE)
  if(PKG_CONFIG_FOUND)
    pkg_check_modules(probe_${name} QUIET ${name})
    set(is_module_found ${probe_${name}_FOUND})
  endif()
  reprise_require(${debian_package} ${conda_package} is_module_found ${ARGN})
endmacro()

reprise_require_package(PkgConfig pkg-config pkg-config)
reprise_require_package(absl libabsl-dev libabseil)
reprise_require_package(CLI11 libcli11-dev cli11)
reprise_require_package(fmt libfmt-dev fmt)
reprise_require_package(nlohmann_json nlohmann-json3-dev nlohmann_json)
reprise_require_package(OpenSSL libssl-dev openssl)
find_package(httplib QUIET)
reprise_require_module(cpp-httplib libcpp-httplib-dev cpp-httplib httplib_FOUND)
reprise_require_module(blosc libblosc-dev blosc)
reprise_require_module(libdw libdw-dev elfutils)
reprise_require_module(libnghttp2 libnghttp2-dev libnghttp2)
reprise_require_module(libxxhash libxxhash-dev xxhash)
reprise_require_module(libzstd libzstd-dev zstd)
reprise_require_module(zlib zlib1g-dev zlib)
find_path(SCOTCH_INCLUDE_DIRECTORY scotch.h PATH_SUFFIXES scotch)
reprise_require(libscotch-dev scotch SCOTCH_INCLUDE_DIRECTORY)
find_path(REPRISE_BOOST_DIRECTORY boost/version.hpp HINTS ${Boost_ROOT} ENV Boost_ROOT PATH_SUFFIXES include)
reprise_require(libboost-dev libboost-devel REPRISE_BOOST_DIRECTORY Boost_DIR)
if(PROJECT_IS_TOP_LEVEL) # For coastal.
  reprise_require_module(netcdf libnetcdf-dev libnetcdf)
  find_library(metis_library metis)
  reprise_require(libmetis-dev metis metis_library)
  find_path(udunits_include_directory udunits2.h PATH_SUFFIXES udunits2)
  reprise_require(libudunits2-dev udunits2 udunits_include_directory)
endif()
if(SKBUILD) # Otherwise the Python module is optional.
  reprise_require_package(Python python3-dev python COMPONENTS Interpreter Development.Module)
  set(PYBIND11_NOPYTHON ON)
  reprise_require_package(pybind11 pybind11-dev pybind11 CONFIG)
endif()

if(missing_debian_packages)
  # Only a run needs etcd, so it is no reason to stop by itself.
  find_program(REPRISE_ETCD etcd)
  reprise_require(etcd-server etcd REPRISE_ETCD)
  list(JOIN missing_debian_packages " " debian_names)
  list(JOIN missing_conda_packages " " conda_names)
  message(FATAL_ERROR "Reprise needs system packages that are missing. On Debian or Ubuntu:\n"
                      "  sudo apt-get install ${debian_names}\n"
                      "Without root, in a conda environment:\n"
                      "  conda install -c conda-forge ${conda_names}\n")
endif()
