# A project outside Roamlink's build. test_installation.py builds it against an installed tree.
cmake_minimum_required(VERSION 3.25)
project(consumer LANGUAGES CXX)

find_package(roamlink 0.1 REQUIRED)
add_executable(send_frames ../send_frames.cc)
target_link_libraries(send_frames PRIVATE roamlink::roamlink)
