cmake_minimum_required(VERSION 3.25)
project(roamlink VERSION 0.5.0 LANGUAGES C CXX
        DESCRIPTION "Transport for calls and file transfers between phones that change networks")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

option(ROAMLINK_LIBRARY_ONLY "Build only what a phone's application links" OFF)
include(CMakeDependentOption)
cmake_dependent_option(ROAMLINK_BUILD_TESTS "Build the tests, benchmarks, examples and lab"
                       ${PROJECT_IS_TOP_LEVEL} "NOT ROAMLINK_LIBRARY_ONLY" OFF)
# The programs need both. Android denies netlink to applications.
string(COMPARE NOTEQUAL ${CMAKE_SYSTEM_NAME} Android allows_netlink)
cmake_dependent_option(ROAMLINK_LINK_DISCOVERY "Find links through netlink, and map their ports"
                       ${allows_netlink} ROAMLINK_LIBRARY_ONLY ON)
cmake_dependent_option(ROAMLINK_BUILD_AUDIO "Build the audio library" ON ROAMLINK_LIBRARY_ONLY ON)

include(cmake/sanitizers.cmake)
include(cmake/targets.cmake)
include(cmake/dependencies.cmake)
include(cmake/build_speed.cmake)
roamlink_add_precompiled_header(roamlink_module_headers)

set(directories src bindings/jvm)
if(NOT ROAMLINK_LIBRARY_ONLY)
  list(APPEND directories apps sim)
endif()
if(ROAMLINK_BUILD_TESTS)
  enable_testing()
  list(APPEND directories lab tests bench examples)
endif()

foreach(directory ${directories})
  if(EXISTS ${PROJECT_SOURCE_DIR}/${directory}/CMakeLists.txt)
    add_subdirectory(${directory})
  endif()
endforeach()
if(ROAMLINK_BUILD_TESTS)
  add_subdirectory(fuzz EXCLUDE_FROM_ALL)
endif()
add_subdirectory(packaging)
