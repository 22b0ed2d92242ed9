roamlink_add_module(transfer_storage roamlink_fleet roamlink_transfer PkgConfig::sqlite Threads::Threads)
