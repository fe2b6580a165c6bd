# A sync gives a renamed user an empty home

Found by the independent test of the operator features, before the feature's release.

**Symptom.** After a rename in the directory, `/users/NAME` was a new, empty volume, or missing. The files stayed in a volume under an earlier name.

**Cause.** The principal recorded the name of its last complete home. An incomplete sync could leave the volume under the present name, which the next rename forgot.
And the sync looked only for volumes called `user.NAME`, although an adopted user's can have any name.

**Fix.** A rename records the present name in the same change, if the volume has it. A mount point that leads to another volume of the user is moved. A home with another owner is reported, and stays.

**Rejected.** Completing the home before the rename: that would wait for a file server, while the name's next holder could log in to the old account.

**Tests.** `test_user_sync.py::test_home_follows_a_rename_after_an_incomplete_one`, `test_name_is_reused_after_an_incomplete_creation` and `test_adopted_home_with_another_volume_name_follows_its_user`.
