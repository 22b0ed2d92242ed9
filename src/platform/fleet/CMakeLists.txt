roamlink_add_module(fleet roamlink_crypto roamlink_platform_io absl::strings)
