# A new, empty database made a move's target disown the volume

Found by repeating a new test on busy CPUs: 3 of 20 runs.

**Symptom.** The location disks were lost during a move. `restore-cell` restored the volume from its backup, and the current contents were only in a removed volume.

**Cause.** A target can receive a volume before it has seen the job. It disowns the copy only if a majority confirms its entries. A database that was initialized again
has no ID until its first write, and in that moment its majority counted.

**Fix.** A linearizable reply without an ID is from another database, if the server knows an ID.

**Cost.** None.

**Test.** `test_recovery_with_history.py::test_open_file_outlasts_the_loss_of_the_database_in_a_move`, which meets the moment only by chance.
