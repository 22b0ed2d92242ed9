roamlink_add_module(call_core_v1 roamlink_call_core)
file(GLOB sources CONFIGURE_DEPENDS path/*.cc voice/*.cc)
target_sources(roamlink_call_core_v1 PRIVATE ${sources})
# Private, so that no other module can include "path/" or "voice/".
target_include_directories(roamlink_call_core_v1 PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
