pkg_check_modules(miniupnpc REQUIRED IMPORTED_TARGET GLOBAL miniupnpc)
roamlink_add_module(platform_traversal roamlink_crypto roamlink_platform_network
                    roamlink_platform_stream PkgConfig::miniupnpc natpmp)
