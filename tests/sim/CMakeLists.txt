roamlink_add_test(sim roamlink_sim_fuzz roamlink_sim_report)
target_compile_definitions(sim_test
                           PRIVATE ROAMLINK_SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/scenarios"
 ROAMLINK_SIM_TEST_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}")
add_subdirectory(seed_gate)
add_dependencies(sim_test roamlink-sim)
