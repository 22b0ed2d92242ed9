# gateway-1: a file waited on a metered gateway although a crewmate had Wi-Fi

- **Found by:** the second API tester (a model).
- **Symptom:** The transfer of a phone without an uplink did not continue when a crewmate's Wi-Fi returned or appeared.
- **Cause:** Gateways carry no file bytes over a metered uplink, but neither end knew of the transfer. The gateway kept its
  client on LTE, and a client with two gateways sought no other.
- **Fix:** An uplink request names its purpose. A gateway moves a link for files to an unmetered uplink. A client whose
  gateways are all metered keeps soliciting, and replaces the one that voice has used less recently.
- **Test:** `GatewayTest.FileUsesTheWifiOfACrewmateThatReturnsOrAppears` and `CallContinuesWhileItsGatewaysChangeForAFile`.
- **Cost:** A solicitation every 8 s while such a transfer waits, and a request every 3 s while it runs.
