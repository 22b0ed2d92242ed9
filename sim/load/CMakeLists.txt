find_package(cereal REQUIRED)

add_subdirectory(common)
add_subdirectory(endpoints)
add_subdirectory(pool)
add_subdirectory(shards)

add_executable(roamlink-load main.cc)
target_link_libraries(roamlink-load PRIVATE roamlink_load_endpoints roamlink_load_pool)
add_dependencies(roamlink-load roamlink-server) # Run when no pool is given.
