roamlink_add_module(fleet roamlink_platform_state absl::strings)
