roamlink_add_test(relay roamlink_relay roamlink_directory absl::strings)
