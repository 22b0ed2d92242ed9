# files10-1: a file between two phones can use less than 0.85 of their links

- **Found by:** `DelayTargetTest/phone_to_phone`, after the transfer database gained its copy.
- **Symptom:** Its seed fell from 0.859 to 0.839. Over 60 seeds the mean went from 0.862 to 0.859, and the runs below the bound from 3 to 12.
- **Cause:** The file starts a few ms later, and meets other losses. Why a run's rate depends on that is not traced.
- **Not fixed.** The case is unchanged and expected to fail. `PhoneToPhoneTest` bounds the mean of 24 seeds meanwhile.
