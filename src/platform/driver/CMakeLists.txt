roamlink_add_module(driver roamlink_endpoint roamlink_fleet roamlink_platform_traversal
                    roamlink_transfer_storage)
add_library(roamlink::roamlink ALIAS roamlink_driver)
