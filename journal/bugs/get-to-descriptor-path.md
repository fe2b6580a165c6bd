# `file get PATH /dev/stdout` replaced a job's log

Found by the independent test of the clients.

**Symptom.** With standard output redirected to a file, its earlier and later output was lost.

**Cause.** The descriptor's symlink was resolved, and a temporary file was renamed over the result. `--output` of other commands renamed
over the symlink itself.

**Fix.** A symlink to a file that the process has open for writing is written through a duplicate of that descriptor, in both places.

**Cost.** None.

**Test.** `test_file_command_targets.py::test_get_to_a_descriptor_path_keeps_the_other_output`.
