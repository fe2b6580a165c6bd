# An administrator could not vouch for a member with an empty disk

Found by the independent test of access control.

**Symptom.** "The server has not received the user directory yet", and the database stayed without a majority.

**Cause.** Only a token from `cell init` carries its roles, and an empty member has no directory to resolve another.

**Fix.** The command asks another member, which authenticates the caller and forwards the request.

**Cost.** The call `ForwardVouch` between members.

**Test.** `test_location_faults.py::test_ordinary_administrator_vouches_for_members_with_empty_disks`.
