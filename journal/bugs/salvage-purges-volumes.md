# A salvage purged intact volumes

- **Found by:** the independent test of the storage engine.
- **Symptom:** Damage to both copies of a catalog block deleted its volumes.
- **Cause:** A volume without a catalog record counted as removed.
- **Fix:** The record has a copy among the keys of its volume.
- **Cost:** Metadata is logged twice. A volume of 0.1.0 gets the copy at its next metadata change.
- **Test:** `DiskErrorTest.VolumeOutlastsTheLossOfItsCatalogRecord`.
