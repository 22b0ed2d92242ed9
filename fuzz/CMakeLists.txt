# Only the fuzz preset builds these targets. Other presets define them for clang-tidy.
add_library(fuzz_support OBJECT support/application.cc support/deployment.cc
                                support/null_cryptography.cc)
target_include_directories(fuzz_support PUBLIC . ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fuzz_support PUBLIC roamlink_endpoint roamlink_registry roamlink_relay
                                          roamlink_virtual_storage)

add_custom_target(fuzzers)

# Defines the libFuzzer program <name>_fuzzer. The remaining arguments are its dependencies.
function(roamlink_add_fuzzer name)
  add_executable(${name}_fuzzer ${name}_fuzzer.cc)
  target_link_libraries(${name}_fuzzer PRIVATE fuzz_support ${ARGN})
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name}_fuzzer)
endfunction()

roamlink_add_fuzzer(control_codec roamlink_app_common roamlink_control)
roamlink_add_fuzzer(control_request roamlink_daemon)
roamlink_add_fuzzer(deployment)
roamlink_add_fuzzer(fleet_file roamlink_relay_service roamlink_roster)
roamlink_add_fuzzer(rtp roamlink_rtp)
roamlink_add_fuzzer(server)
roamlink_add_fuzzer(stored_state)
roamlink_add_fuzzer(transfer_migration)
roamlink_add_fuzzer(wire)
