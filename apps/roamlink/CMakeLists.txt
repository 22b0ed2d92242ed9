file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(roamlink_cli ${sources})
set_target_properties(roamlink_cli PROPERTIES OUTPUT_NAME roamlink)
target_link_libraries(roamlink_cli PRIVATE roamlink_app_common roamlink_fleet)
