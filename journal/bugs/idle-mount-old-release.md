# An idle mount answered from the previous release

- **Found by** the independent test of the clients.
- **Symptom:** the first call after a release used the old one. One path could take a symlink from one release and its target from the next.
- **Cause:** `switch_release` resumed the waiting reads before it changed the view, because the kernel's invalidation may wait for a read.
- **Fix:** reads wait for the whole switch. Their existing limit of 400 ms prevents the deadlock.
- **Cost:** an active mount's reads can pause for 400 ms once per release. A slower switch still lets a read use the old release.
- **Test:** `CoherenceTest.ReadThatAwaitsAReleaseCheckSeesTheNewRelease`.
