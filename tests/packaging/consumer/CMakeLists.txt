# An outside project. It fetches Reprise from REPRISE_GIT_URL if that is set, and else finds the installed package.
cmake_minimum_required(VERSION 3.25)
project(consumer LANGUAGES C CXX Fortran)

if(REPRISE_GIT_URL)
  include(FetchContent)
  FetchContent_Declare(reprise GIT_REPOSITORY ${REPRISE_GIT_URL} GIT_TAG main)
  FetchContent_MakeAvailable(reprise)
else()
  find_package(reprise 0.1 REQUIRED)
endif()
add_subdirectory(${EXAMPLE_DIRECTORY} example)
