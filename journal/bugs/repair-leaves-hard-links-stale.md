# A repair left the other names of a file unusable

Found by the independent test of the operator's tools.

**Symptom.** After a repair that lost the directories of their first names, intact files gave `ESTALE` to their owner, and could not be removed. `check run` found nothing.

**Cause.** Only the parents of directories were checked. A file's parent, whose ACL governs it, and its counts of names by directory still referred to the lost ones.

**Fix.** After a loss of metadata, a file without a name in its parent gets one in `lost+found`, which becomes its parent. Correcting a link count also corrects those counts.
Choosing another name's directory instead would give the file to whoever had linked it.

**Cost.** The file keeps its quota until that name is removed too. Files that an earlier repair left so still need an administrator: checking every volume would take those of release 0.1.0 offline.

**Test.** `repair_test.cc`: `FileWithSeveralNamesRefersToNoLostDirectory`.
