# A separate project, since only this benchmark needs libwebrtc.
cmake_minimum_required(VERSION 3.25)
project(roamlink_benchmark_peers LANGUAGES CXX)

find_package(Threads REQUIRED)
find_package(absl REQUIRED)
find_package(tg_owt REQUIRED)

add_executable(ice_bridge ice_bridge.cc)
target_link_libraries(ice_bridge PRIVATE tg_owt::tg_owt)
