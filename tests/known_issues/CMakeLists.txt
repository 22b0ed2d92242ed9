add_executable(storm_agent storm_agent.cc)
target_link_libraries(storm_agent PRIVATE roamlink::roamlink)
