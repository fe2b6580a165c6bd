# Read-ahead multiplied the load on a full link

Found by the independent test of environments.

**Symptom.** 20 mounts behind one uplink received 1,475 MiB to read 960 MiB of a recently written file.

**Cause.** A mount's reads require a callback, but their read-ahead did not. The server grants heavy users none on recently written files.
Each such reply ended the callback, so the waiting reads fetched their chunks again.

**Fix.** Read-ahead requires a callback if its reader does. The same run then received 1,032 MiB.

**Cost.** None: the repeated reads got that callback anyway.

**Test.** `ClientLibraryTest.ReadAheadRequiresACallbackIfItsReaderDoes`.
