roamlink_add_module(call_core roamlink_call roamlink_directory)
file(GLOB sources CONFIGURE_DEPENDS internal/*.cc)
target_sources(roamlink_call_core PRIVATE ${sources})
