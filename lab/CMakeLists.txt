# The lab observes the product from outside, so its programs link no module of the product.
find_package(nlohmann_json REQUIRED)
find_package(CLI11 REQUIRED)

add_library(roamlink_lab STATIC native/link_queue.cc native/packet_socket.cc native/pcap_writer.cc
                                native/packet_switch.cc)
target_include_directories(roamlink_lab PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(roamlink_lab PUBLIC roamlink_sim_trace)

add_executable(roamlink-lab-emulator native/emulator_main.cc)
target_link_libraries(roamlink-lab-emulator PRIVATE roamlink_lab nlohmann_json::nlohmann_json)

add_executable(roamlink-lab-probe native/probe_main.cc)
target_link_libraries(roamlink-lab-probe PRIVATE roamlink_lab CLI11::CLI11 fmt::fmt)
