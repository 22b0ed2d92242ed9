# A project that builds Roamlink as part of itself. test_installation.py sets ROAMLINK_DIRECTORY.
cmake_minimum_required(VERSION 3.25)
project(embedder LANGUAGES CXX)

include(FetchContent)
FetchContent_Declare(roamlink SOURCE_DIR ${ROAMLINK_DIRECTORY})
FetchContent_MakeAvailable(roamlink)
configure_file(${roamlink_SOURCE_DIR}/examples/first_call.cc first_call.cc COPYONLY)
add_executable(first_call ${CMAKE_CURRENT_BINARY_DIR}/first_call.cc)
target_link_libraries(first_call PRIVATE roamlink::roamlink)
