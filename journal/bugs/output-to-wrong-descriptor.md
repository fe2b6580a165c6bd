# Output to `/dev/fd/N` went to another descriptor

Found by the independent test of the operator's tools. A regression of [get-to-descriptor-path.md](get-to-descriptor-path.md).

**Symptom.** With the output file also open for a lock, `file get` overwrote its start instead of appending. `/dev/stdout` failed if it was a socket.

**Cause.** The lowest writable descriptor of the file was used, and `std::filesystem::equivalent` does not compare sockets.

**Fix.** The named descriptor comes first, and files are compared by device and inode.

**Cost.** None.

**Test.** `test_file_command_targets.py`: `test_get_to_a_descriptor_path_uses_that_descriptor` and `test_get_to_standard_output_that_is_a_socket`.
