roamlink_add_test(load roamlink_load_endpoints)
target_compile_definitions(load_test
                           PRIVATE ROAMLINK_SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/scenarios")
