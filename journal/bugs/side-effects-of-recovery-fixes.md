# Open side effects of three recovery fixes

Found by the independent test of the fixes of servers and tools. No fix has been attempted. The three fixes stay, because each of their bugs lost data. Each test is an expected failure.

| Symptom | Cause | Possible fix | Test |
|---|---|---|---|
| An operator's repair does not use the standby | That role may not read dumps, so the tool warns and rebuilds the structure | Let the server pull the contents | `test_operator_repairs_damaged_structure_from_an_evicted_standby` |
