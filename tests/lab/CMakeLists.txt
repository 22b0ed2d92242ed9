roamlink_add_test(lab roamlink_lab)
