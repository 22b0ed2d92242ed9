# Each shard saves the results of its seeds. Two tests then compare the totals with ranges.toml.
set(shard_count 32)
set(gate /usr/bin/python3 -B -m tests.sim.seed_gate $<TARGET_FILE:roamlink-sim>)
if(NOT CMAKE_BUILD_TYPE STREQUAL "Release")
  list(APPEND gate --original-seeds)
endif()

function(add_gate_test name fixture_property)
  add_test(NAME SeedGate.${name} COMMAND ${gate} ${ARGN} WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  set_tests_properties(SeedGate.${name} PROPERTIES LABELS sim ${fixture_property} seed_results)
endfunction()

math(EXPR last_shard "${shard_count} - 1")
foreach(shard RANGE ${last_shard})
  set(result_file ${CMAKE_CURRENT_BINARY_DIR}/shard${shard}.json)
  list(APPEND result_files ${result_file})
  add_gate_test(RunShard/${shard} FIXTURES_SETUP
                --jobs 1 --shard ${shard} ${shard_count} --save ${result_file})
endforeach()
add_gate_test(NoSafetyViolation FIXTURES_REQUIRED --only safety --load ${result_files})
add_gate_test(NoCountExceedsItsCeiling FIXTURES_REQUIRED --only ceilings --load ${result_files})
