# Sharing one directory reopened others

**Found by** the independent test of sharing.

**Symptom.** After a user was removed only from a home's root, `acl set --parents` on one directory gave them back every other that still had their entry. `drop-box open` reopened closed drop boxes likewise.

**Cause.** `t` leads to every subdirectory that admits the caller, and an ancestor's own entry takes effect again too.

| Option | Verdict |
|---|---|
| An entry with `t` names the one child that it leads to | Exact, but a new ACL format, which older servers would read as full passage. A later plain `acl set` on a sibling would no longer work |
| Remove the entries that would take effect | A group's entry may be in use by its other members |
| **Refuse before any change, and name the directories** | Chosen |

The command looks for a user who matches both the new entry and a sibling's, and does not pass yet. It lists groups where the caller may. Another group counts as having everyone when it would gain access, and nobody when it would
already give passage. So it can refuse needlessly, and the message names the way around: giving `t` by hand. A user who joins both groups later is not foreseen.

**Test.** `test_sharing.py`.
