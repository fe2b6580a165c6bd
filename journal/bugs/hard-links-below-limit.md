# Hard links failed far below their limit

- **Found by:** the independent tests of storage and access control.
- **Symptom:** Link 9,381 in different directories gave `EFBIG`, and one link excluded 1,024
  extended attributes.
- **Cause:** The hidden attribute that lists the directories counted against the users' limits.
- **Fix:** Reserved attributes have their own limit.
- **Cost:** Each change of a file with 65,000 such links logs about 0.5 MB.
- **Test:** `LimitsTest.ReservedAttributesLeaveTheUsersLimitsAlone`.
