roamlink_add_module(daemon roamlink::roamlink roamlink_app_common roamlink_audio_io roamlink_control
                    roamlink_fleet roamlink_rtp)
