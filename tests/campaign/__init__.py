"""The fault campaign: see docs/guarantees.md."""
