roamlink_add_test(platform_namespace roamlink::roamlink roamlink_registry_service
                  roamlink_relay_service roamlink_stream_service)
