pkg_check_modules(divsufsort REQUIRED IMPORTED_TARGET libdivsufsort)

add_library(bench_detectors STATIC chunking_detector.cpp evaluation.cpp repeat_mining.cpp suffix_array_detector.cpp)
target_include_directories(bench_detectors PUBLIC ..)
target_link_libraries(bench_detectors PUBLIC reprise reprise_internal PRIVATE PkgConfig::divsufsort)

add_executable(reprise-detectors main.cpp)
target_link_libraries(reprise-detectors PRIVATE bench_detectors bench_common)
