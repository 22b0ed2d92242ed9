roamlink_add_module(base tl::expected fmt::fmt absl::flat_hash_map absl::flat_hash_set
                    absl::inlined_vector absl::btree)
target_include_directories(roamlink_base PUBLIC ${PROJECT_SOURCE_DIR}/include
                                                ${PROJECT_SOURCE_DIR}/src)
