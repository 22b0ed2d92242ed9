file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(roamlink_cli ${sources})
set_target_properties(roamlink_cli PROPERTIES OUTPUT_NAME roamlink)
target_link_libraries(roamlink_cli PRIVATE roamlink_app_common roamlink_daemon roamlink_fleet roamlink_roster roamlink_registry_service)
add_dependencies(roamlink_cli roamlink-server) # `pool up` runs it.
