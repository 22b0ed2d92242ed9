roamlink_add_module(sim_scenario roamlink_base roamlink_sim_trace absl::strings tomlplusplus::tomlplusplus)
target_include_directories(roamlink_sim_scenario PUBLIC ${PROJECT_SOURCE_DIR})
