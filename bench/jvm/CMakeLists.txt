add_executable(frame_cost_probe frame_cost_probe.cc)
target_link_libraries(frame_cost_probe PRIVATE roamlink::c)
