roamlink_add_test(base roamlink_base)
