# A user stayed blocked after `user uncap`

Found by the independent test of the scheduler.

**Symptom.** A read that a low bandwidth cap had delayed still waited 20 s after the cap was removed.

**Cause.** The account kept the time until which it was over its old cap.

**Fix.** A change of the caps clears that time.

**Cost.** None.

**Test.** `test_user_caps.py`.
