find_package(Boost REQUIRED CONFIG)
find_package(CLI11 REQUIRED)
find_library(metis_library metis REQUIRED)
pkg_check_modules(netcdf REQUIRED IMPORTED_TARGET GLOBAL netcdf)
find_library(udunits_library udunits2 REQUIRED)
find_path(udunits_include_directory udunits2.h PATH_SUFFIXES udunits2 REQUIRED)

add_library(coastal_common STATIC common/record_reader.cpp)
target_include_directories(coastal_common PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(coastal_common PUBLIC reprise::reprise fmt::fmt)

# The five libraries. None links another.
foreach(library mesh solver tracers io diagnostics)
  file(GLOB sources CONFIGURE_DEPENDS ${library}/*.cpp)
  add_library(coastal_${library} STATIC ${sources})
  target_link_libraries(coastal_${library} PUBLIC coastal_common)
  # These let square roots and comparisons vectorize, and change no result.
  target_compile_options(coastal_${library} PRIVATE -fno-math-errno -fno-trapping-math)
endforeach()
target_link_libraries(coastal_mesh PRIVATE ${metis_library} absl::flat_hash_map absl::flat_hash_set Boost::headers
                                           PkgConfig::xxhash)
# Boost.Geometry 1.74 includes deprecated headers of Boost itself.
target_compile_definitions(coastal_mesh PRIVATE BOOST_ALLOW_DEPRECATED_HEADERS)
target_link_libraries(coastal_io PRIVATE PkgConfig::netcdf absl::flat_hash_map absl::strings absl::time Boost::headers
                                         ${udunits_library})
target_include_directories(coastal_io SYSTEM PRIVATE ${udunits_include_directory})

add_library(coastal_model STATIC input_check.cpp model.cpp state/run_import.cpp state/saved_run.cpp
            state/saved_series.cpp state/state_store.cpp)
target_link_libraries(coastal_model PUBLIC coastal_mesh coastal_solver coastal_tracers coastal_io coastal_diagnostics)

add_executable(coastal main.cpp)
target_include_directories(coastal PRIVATE ../support)
target_link_libraries(coastal PRIVATE coastal_model CLI11::CLI11)
