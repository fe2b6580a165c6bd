# Volumes from the first builds of 0.1.0 misreport their usage

Found by the independent test of upgrades.

**Symptom.** On the stored cell that 0.1.0 itself tested with, the first `check run` reported damage. If the files were removed before it, the usage underflowed, and writes failed with a quota error.

**Cause.** Such volumes never counted hard links and long ACLs. 0.1.0 had a flag for those that do. 0.2.0 dropped it, counted them everywhere, and replaced the stored cell.

**Fix.** `check run` repairs the usage, and is now a step of the upgrade from 0.1.0. The former stored cell is tested again.

**Rejected.** Honouring the flag again: volumes of 0.2.0 to 0.4.0 count links without having it, so its absence no longer identifies the old ones.

**Cost.** One check during that upgrade. In a cell that was upgraded without it, the first nightly check has made the same repair.

**Test.** `test_stored_cells.py::test_upgrade_step_charges_the_hard_links_of_an_early_volume`.
