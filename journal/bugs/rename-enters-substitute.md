# `rename` through a symlink gave `EACCES`

- **Found by** the independent review of [the fix for renaming a moved directory](rename-of-moved-directory.md), which caused it.
- **Symptom:** `current` pointed to `new/project`, which another machine had just moved there. Renaming `current/project` failed in 9 of 12 trials.
- **Cause:** the call's arguments do not show a symlink's components, so an intermediate one got the substitute entry.
- **Fix:** a lookup in a substitute gives `ESTALE`, which restarts the path walk, and the directory gets no substitute for 2 s.
- **Cost:** if it is moved remotely again in that time, its own `rename` can give `ESTALE`.
- **Test:** `test_stale_names.py`.
