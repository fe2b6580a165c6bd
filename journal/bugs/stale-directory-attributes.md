# A directory kept old attributes after this mount's own change

- **Found by** the independent tests of the mount and of the clients.
- **Symptom:** a second path to the volume showed the old mode. A polled directory missed a `mkdir`. A mount point that was not entered had no extended attributes.
- **Cause:** the server does not report a client's own changes, and the kernel updates only the node that was named. It also accepts a late `GETATTR` reply after a
  change of entries. `getxattr` never entered a mount point.
- **Fix:** the mount invalidates those attributes itself. `getxattr` of a `user.*` name enters the mount point.
- **Test:** `test_stale_names.py`.
