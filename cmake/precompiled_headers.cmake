# With REPRISE_PRECOMPILE_HEADERS, the large libraries and the test programs share precompiled third-party headers.
# That saves about a sixth of a full build, and takes 1 GiB of disk. It is off by default since it hides a missing
# #include and defeats a compiler cache. Turn it on for builds from scratch, as .ci/run does. See journal/ci-duration.md.
option(REPRISE_PRECOMPILE_HEADERS "Precompile the headers of the standard library and the dependencies" OFF)

set(reprise_common_headers <algorithm> <chrono> <condition_variable> <deque> <filesystem> <functional> <map> <memory>
    <mutex> <optional> <set> <span> <string> <thread> <variant> <vector> <absl/container/flat_hash_map.h> <fmt/format.h>
    <nlohmann/json.hpp>)
list(TRANSFORM reprise_common_headers REPLACE "<(.+)>" "$<$<COMPILE_LANGUAGE:CXX>:<\\1$<ANGLE-R>>")

# Gives each of the further arguments the precompiled header of `group`, which is library or test.
function(reprise_precompile_headers group)
  if(NOT REPRISE_PRECOMPILE_HEADERS)
    return()
  endif()
  set(provider reprise_${group}_headers)
  if(NOT TARGET ${provider})
    file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/${provider}.cpp CONTENT "int main() {}\n")
    if(group STREQUAL test)
      add_executable(${provider} ${PROJECT_BINARY_DIR}/${provider}.cpp)
      target_precompile_headers(${provider} PRIVATE <gmock/gmock.h>)
      target_link_libraries(${provider} PRIVATE GTest::gmock)
    else()
      add_library(${provider} STATIC ${PROJECT_BINARY_DIR}/${provider}.cpp)
    endif()
    target_precompile_headers(${provider} PRIVATE ${reprise_common_headers})
    target_link_libraries(${provider} PRIVATE reprise_dependencies)
  endif()
  foreach(target ${ARGN})
    target_precompile_headers(${target} REUSE_FROM ${provider})
  endforeach()
endfunction()
