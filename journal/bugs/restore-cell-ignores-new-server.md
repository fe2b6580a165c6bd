# `restore-cell` superseded the volumes of a stopped new server

**Found by** the independent test of the operator's tools.

**Symptom.** A volume had moved to a server that the export did not name, and that server was stopped. The command exited with 0, and the current contents became a removed volume.

**Cause.** It required the registration of all servers only if a surviving copy lacked its standby.

**Fix.** It also does if a volume has left a store that has survived.

**Second fix.** A later independent test also replaced the disk that the volume had left. Any volume without a listed copy now counts, once any exported store has survived.
If none has, the cell cannot be told from one that was lost entirely.

**Failed attempt.** Always requiring it refused the command while another backup host was off.

**Cost.** In that case, an unreachable backup host cannot be told from a file server, and must be started or removed from `[[servers]]`.

**Test.** `test_recovery_commands.py::test_restore_cell_supersedes_no_volume_of_a_server_that_is_down`, `test_restore_cell_supersedes_no_volume_that_has_left_a_lost_store` and `test_restore_cell_needs_no_other_backup_host`.
