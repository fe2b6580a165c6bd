# mkdir gave EEXIST, and the next stat gave ENOENT

- **Found by** the independent check of clients' recorded requests.
- **Symptom:** simultaneous `os.makedirs(path, exist_ok=True)` calls on several mounts failed.
- **Cause:** the error overtook the invalidation, and the client kept its negative entry.
- **Fix:** a mutation's error about a name invalidates the directories that the request names.
- **Cost:** one more call after such an error.
- **Test:** `test_stale_names.py::test_directory_exists_after_mkdir_fails_with_eexist`.
