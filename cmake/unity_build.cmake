# With REPRISE_UNITY_BUILD, each directory of the large libraries is one translation unit, which makes a build from scratch
# about three times as fast. It is off by default, since a rebuild gets slower and the optimizer makes other choices. The
# sanitizer builds turn it on, so the names in a directory's unnamed namespaces must differ. See journal/ci-duration.md.
option(REPRISE_UNITY_BUILD "Compile each directory of src as one translation unit" OFF)
if(NOT REPRISE_UNITY_BUILD)
  return()
endif()

foreach(target reprise_objects reprise_file_server reprise_cluster reprise_cluster_system reprise_explain reprise_commands)
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
  get_target_property(sources ${target} SOURCES)
  foreach(source ${sources})
    cmake_path(GET source PARENT_PATH directory)
    cmake_path(GET directory FILENAME group)
    set_source_files_properties(${source} TARGET_DIRECTORY ${target} PROPERTIES UNITY_GROUP ${group})
  endforeach()
endforeach()
