roamlink_add_test(platform roamlink::roamlink)
