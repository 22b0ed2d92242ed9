roamlink_add_module(registry roamlink_crypto absl::flat_hash_map absl::function_ref)
