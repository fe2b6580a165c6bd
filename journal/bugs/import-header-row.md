# `user import` took a data row or a title for the header

Found by the independent test of access control and administration.

**Symptom.** With a group named `user`, it created users that were named after groups.

**Cause.** The first row with such a cell was the header, under the first delimiter that gave one.

**Fix.** The row with the most known headings under any delimiter is the header. A tie is refused.

**Cost.** None.

**Test.** `account_file_test.cc`.
