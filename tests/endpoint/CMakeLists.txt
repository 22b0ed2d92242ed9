roamlink_add_test(endpoint roamlink_endpoint roamlink_registry roamlink_relay roamlink_virtual_storage)
roamlink_add_v2_program(endpoint_v2_test endpoint_test)
gtest_discover_tests(endpoint_v2_test TEST_PREFIX v2. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                     PROPERTIES LABELS endpoint)
