roamlink_add_module(transfer roamlink_wire roamlink_crypto roamlink_link absl::strings PkgConfig::sqlite PkgConfig::xxhash)
