roamlink_add_test(fleet roamlink_roster roamlink_app_common)
target_sources(fleet_test PRIVATE ${PROJECT_SOURCE_DIR}/apps/roamlink/diagnosis.cc
                                  ${PROJECT_SOURCE_DIR}/apps/roamlink/text_format.cc)
