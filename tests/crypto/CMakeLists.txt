roamlink_add_test(crypto roamlink_crypto)

# The peer of test_noise_interoperability.py.
add_executable(noise_peer tools/noise_peer.cc)
set_target_properties(noise_peer PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(noise_peer PRIVATE roamlink_crypto absl::strings)
