# A change of servers cut relayed calls

- **Found by:** the operator tools tester (a model)
- **How it showed:** After all three homes were replaced and stopped, a call was silent for 7 s, or 15 s over TCP.
- **Cause:** Phones bound at their new homes only under the final map, which no longer has the old ones.
- **Fix:** They bind at both under the joint map, and announce each new home once it answers. The command waits 3 s for that before the final map. The tester's eight cases now have gaps of 0 to 60 ms.
- **Test:** `test_relayed_call_survives_the_replacement_of_all_servers`, `RelayClientTest.AdvertisesJoiningRelayInPlaceOfLeavingOneOnceItAnswers`.
- **Cost:** A change takes 3 s longer if any phone has registered. Meanwhile a link has up to six bindings.
