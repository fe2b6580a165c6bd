# A restore destroyed the only copy of a release

**Found by:** Four independent tests.

**Symptom:** After a restore in place, or of a lost disk that held the only read-only copy, reads
through the mount point hung while `status` said healthy.

**Cause:** A new incarnation drops the source's release labels, but the entry keeps its release.

**Fix:** The server keeps the released snapshot as `former-release`, and the tool releases it again,
so nothing unreleased is published. Only if it is lost are the restored contents released. Serving
the old release from the new incarnation was rejected, because a restore rewrites versions. Cost:
the release number rises, and if the tool is killed in between, `status` asks for a release.

**Test:** `tests/integration/test_restored_releases.py`.
