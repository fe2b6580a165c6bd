# A wait for a lock gave error 512 when its mount stopped

- **Found by** the independent record of requests.
- **Symptom:** `flock` or `F_SETLKW` failed with "Unknown error 512" after the daemon got SIGTERM.
- **Cause:** a shutdown cancels its requests, which replied `EINTR`. The kernel turns that into `ERESTARTSYS` for a lock, and without a signal nothing restarts the call.
- **Fix:** requests that a shutdown ends get `ENOTCONN`.
- **Test:** `test_mount_exit.py::test_ended_mount_fails_a_wait_for_a_lock`.
