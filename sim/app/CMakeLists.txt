add_executable(roamlink-sim main.cc run_command.cc fuzz_command.cc)
target_link_libraries(roamlink-sim PRIVATE roamlink_sim_fuzz roamlink_sim_report)
