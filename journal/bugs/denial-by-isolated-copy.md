# An isolated copy denied reads that the others allowed

- **Found by** the independent tests of the clients and of overload.
- **Symptom:** while one file server could not reach the location servers, a new group member or a re-enabled user was denied in a quarter to half of all reads.
- **Cause:** any copy's denial was final.
- **Fix:** a server that has not heard from the location database for 3 s marks its denials, and a reader of a release then asks the other copies.
- **Test:** `CallsTest.OnlyTheDenialOfAnIsolatedCopyIsRetried`.
