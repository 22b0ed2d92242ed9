add_executable(api_probe api_probe.cc)
target_link_libraries(api_probe PRIVATE roamlink::roamlink roamlink::c roamlink_app_common)
