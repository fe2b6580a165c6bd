# Listing a lock directory gave `ESTALE`

- **Found by** the independent review of the mount's fixes.
- **Symptom:** while two mounts created and removed one directory, up to a tenth of its listings failed.
- **Cause:** the server calls a removed directory stale. The kernel retries that error once for `open`, and never for `getdents` or the last component of `mkdir`.
- **Fix:** if the volume's root is not stale too, the directory opens, lists as empty and has no names, as on a local file system. A creation in it still gives `ESTALE`, after the kernel's retry.
- **Cost:** one more status after such an error.
- **Test:** `test_stale_names.py::test_directory_that_another_machine_removed_is_empty`.
