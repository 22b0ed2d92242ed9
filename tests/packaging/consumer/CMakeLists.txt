# A project outside Roamlink's build. test_installation.py builds it against an installed tree.
cmake_minimum_required(VERSION 3.25)
project(consumer LANGUAGES C CXX)

find_package(roamlink 0.1 REQUIRED)
add_executable(send_frames ../send_frames.cc)
target_link_libraries(send_frames PRIVATE roamlink::roamlink)

find_package(roamlink 0.4 REQUIRED COMPONENTS audio)
add_executable(send_audio ../send_audio.cc)
target_link_libraries(send_audio PRIVATE roamlink::audio)
add_executable(announce ${roamlink_DIR}/../../../share/doc/roamlink/examples/audio/announce.c)
target_link_libraries(announce PRIVATE roamlink::audio_c)
