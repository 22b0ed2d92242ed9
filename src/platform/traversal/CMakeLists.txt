roamlink_add_module(platform_traversal roamlink_crypto roamlink_platform_network
                    roamlink_platform_stream)
if(ROAMLINK_LINK_DISCOVERY)
  pkg_check_modules(miniupnpc REQUIRED IMPORTED_TARGET GLOBAL miniupnpc)
  target_link_libraries(roamlink_platform_traversal PUBLIC PkgConfig::miniupnpc natpmp)
else()
  roamlink_remove_sources(platform_traversal port_mapper.cc)
endif()
