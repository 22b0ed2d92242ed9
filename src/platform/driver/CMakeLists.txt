roamlink_add_module(driver roamlink_endpoint roamlink_platform_state roamlink_platform_traversal
                    roamlink_transfer_storage roamlink_control)
target_compile_features(roamlink_driver PUBLIC cxx_std_20)
set_source_files_properties(device_network.cc PROPERTIES COMPILE_DEFINITIONS
                            ROAMLINK_LINK_DISCOVERY=$<BOOL:${ROAMLINK_LINK_DISCOVERY}>)
add_library(roamlink::roamlink ALIAS roamlink_driver)
