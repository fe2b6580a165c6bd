# `unshare` of a public directory cut off other shares

Found by the independent test of the users' features, before their release.

**Symptom.** After the user guide's `share public_html system:anyuser read`, a share with a colleague worked only until `public_html` was unshared. `shares` still listed it.

**Cause.** `share` gave no `t` where the colleague could already pass as one of `system:anyuser`, and `unshare` removed that entry.

**Fix.** Another principal's `t` or share no longer counts as passage, if the caller can change that directory's ACL.

**Test.** `test_unshare_with_everyone_keeps_later_shares`.
