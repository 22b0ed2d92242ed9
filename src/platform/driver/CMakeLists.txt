roamlink_add_module(driver roamlink_endpoint roamlink_fleet roamlink_platform_traversal
                    roamlink_transfer_storage roamlink_control)
target_compile_features(roamlink_driver PUBLIC cxx_std_20)
add_library(roamlink::roamlink ALIAS roamlink_driver)
