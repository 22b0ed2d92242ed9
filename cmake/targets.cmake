add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers)
# All code is position-independent for the shared library. This flag restores inlining within it.
add_compile_options(-fno-semantic-interposition)

# Defines the static library roamlink_<name> from the .cc files of the current directory.
# The remaining arguments are its public dependencies.
function(roamlink_add_module name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_library(roamlink_${name} STATIC ${sources})
  target_link_libraries(roamlink_${name} PUBLIC ${ARGN})
  target_precompile_headers(roamlink_${name} REUSE_FROM roamlink_module_headers)
endfunction()

# Removes the remaining arguments, files of the current directory, from roamlink_<name>.
function(roamlink_remove_sources name)
  list(TRANSFORM ARGN PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/)
  get_target_property(sources roamlink_${name} SOURCES)
  list(REMOVE_ITEM sources ${ARGN})
  set_target_properties(roamlink_${name} PROPERTIES SOURCES "${sources}")
endfunction()

# Defines the GoogleTest program <name>_test from the .cc files of the current directory.
# The remaining arguments are its dependencies.
function(roamlink_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock_main)
  # A precompiled header requires the same code model: -fPIC instead of -fPIE.
  set_target_properties(${name}_test PROPERTIES POSITION_INDEPENDENT_CODE OFF)
  target_compile_options(${name}_test PRIVATE -fPIC)
  target_precompile_headers(${name}_test REUSE_FROM roamlink_test_headers)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       PROPERTIES LABELS ${name})
endfunction()

# Defines the Google Benchmark program build/bench/<module>/<name>_bench from the .cc files of the
# current directory, bench/<module>. The remaining arguments are its dependencies.
function(roamlink_add_benchmark name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_bench ${sources})
  set_target_properties(${name}_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  target_include_directories(${name}_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_bench PRIVATE ${ARGN} benchmark::benchmark_main)
endfunction()

# Adds every subdirectory of the current directory that has a CMakeLists.txt, except those that
# the arguments name.
function(roamlink_add_subdirectories)
  file(GLOB list_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */CMakeLists.txt)
  foreach(list_file ${list_files})
    get_filename_component(directory ${list_file} DIRECTORY)
    if(NOT directory IN_LIST ARGN)
      add_subdirectory(${directory})
    endif()
  endforeach()
endfunction()
