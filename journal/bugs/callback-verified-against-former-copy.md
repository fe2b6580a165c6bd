# A mutation's reply got a callback on outdated attributes after a move between partitions

**Found by** the independent test of storage, by reading. It was never released, and was not seen in a running cell.

**Symptom.** A client could keep outdated attributes, and with them outdated contents, until the file's next change.

**Cause.** A mutation adds its callback after its commit, on its call's event loop, and then verifies that the inode is still current.
It read the copy in which it had committed. If that loop was delayed for a whole handoff, another client could have changed the file
in the new copy, before the former one was removed. A move to another server breaks all callbacks, and one within a server breaks none.
Reads already checked that their copy is still served.

**Fix.** A mutation checks the same after it has added each callback.

**Test.** `PreemptedMutationTest` in `read_call_test.cc` holds the callback's lock across the change of the route.
