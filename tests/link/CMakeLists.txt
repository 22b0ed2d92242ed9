roamlink_add_test(link roamlink_link)
