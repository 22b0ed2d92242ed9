# A new link was announced to all silent peers at once

- **Found by:** The storm tester (a model).
- **Symptom:** Another phone's emergency call had a gap of 500 ms.
- **Cause:** Every announcement was urgent.
- **Fix:** Announcements without media or a new call start after 300 to 700 ms and take tokens.
- **Test:** `PathRecoveryTest.SilentPeersLearnOfANewLinkOneAtATime`.
- **Cost:** A silent peer learns of a new link later, by 0.3 s per earlier connection.
