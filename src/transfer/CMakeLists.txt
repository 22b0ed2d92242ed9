roamlink_add_module(transfer roamlink_wire roamlink_crypto absl::strings PkgConfig::xxhash)
