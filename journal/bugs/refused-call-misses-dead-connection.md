# A tool without credit did not notice its dead connection

Found by the independent record of clients' requests.

**Symptom.** A capped `backup run` waited for credit when its server's machine was reset. It continued only after 119 s, at its call's deadline, and kept the repository's lock meanwhile.

**Cause.** The library refuses a call after 40 ms without credit, and the tool repeats it. Each attempt restarted the second of silence after which a connection is pinged.

**Fix.** On an established connection, such a refusal counts as a timeout does, so the silence runs from the server's last activity.

**Failed attempt.** A first test only blocked the server. It passed without the fix, because the call had credit.

**Cost.** About one ping a second from a tool whose credit is withheld, as from a mount. Not measured.

**Test.** `SilentServerTest.RepeatedCallWithoutCreditFails`.
