# A write undid another machine's chmod

Found by the independent test of the mount.

**Symptom.** After `chmod 600` of a file with mode 2775, a write through a descriptor on another machine set the mode to 775.

**Cause.** The mount cleared the set-ID bits by sending a whole mode, computed from its stale copy.

**Fix.** `AttributeChanges.clears_set_id_bits` makes the server clear them in the current mode.

**Cost.** One protocol field.

**Test.** `test_shared_mount_modes.py::test_write_clears_set_id_bits_of_the_current_mode`.
