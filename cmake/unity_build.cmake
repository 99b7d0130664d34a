# Several sources in one translation unit share the work on their headers, so the names in a directory's unnamed namespaces
# must differ. See journal/ci-duration.md.
#   PARTIAL  Groups only the code that does not run for each task.
#   ON       Groups all large targets, which is about three times as fast as OFF. The optimizer then makes other choices.
#   OFF      Is the fastest for a rebuild after a change to one source.
set(REPRISE_UNITY_BUILD PARTIAL CACHE STRING "Which sources of a directory are compiled together: PARTIAL, ON or OFF")
if(NOT REPRISE_UNITY_BUILD)
  return()
endif()

# Groups those sources of `target` whose paths match `pattern` by their directory, at most `max_source_count` at a time.
function(reprise_group_sources target pattern max_source_count)
  if(NOT TARGET ${target})
    return()
  endif()
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
  get_target_property(sources ${target} SOURCES)
  get_target_property(source_directory ${target} SOURCE_DIR)
  list(FILTER sources INCLUDE REGEX ${pattern})
  foreach(source ${sources})
    cmake_path(ABSOLUTE_PATH source BASE_DIRECTORY ${source_directory})
    cmake_path(GET source PARENT_PATH directory)
    cmake_path(GET directory FILENAME name)
    list(LENGTH sources_of_${name} index)
    list(APPEND sources_of_${name} ${source})
    math(EXPR part "${index} / ${max_source_count}")
    set_source_files_properties(${source} TARGET_DIRECTORY ${target} PROPERTIES UNITY_GROUP ${name}_${part})
  endforeach()
endfunction()

set(reprise_command_targets reprise_file_server reprise_cluster reprise_cluster_system reprise_explain reprise_commands)
if(REPRISE_UNITY_BUILD STREQUAL PARTIAL)
  # Larger groups would leave cores idle at the end of an optimized build.
  foreach(target ${reprise_command_targets})
    reprise_group_sources(${target} . 15)
  endforeach()
  reprise_group_sources(reprise_objects "/src/(checkpoint|history|identity|output|supervision|zarr)/[^/]*$" 15)
else()
  foreach(target ${reprise_command_targets} reprise_objects reprise_c_bindings reprise_fortran_bindings reprise_python_module
                 coastal_mesh coastal_solver coastal_tracers coastal_io coastal_diagnostics coastal_model)
    reprise_group_sources(${target} . 100)
  endforeach()
endif()
