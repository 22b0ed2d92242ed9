pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(roamlink-server ${sources})
target_link_libraries(roamlink-server PRIVATE roamlink_app_common roamlink_fleet roamlink_stream_service
                                              roamlink_registry_service roamlink_relay_service
                                              PkgConfig::httplib PkgConfig::prometheus)
