"""The fault campaign: see docs/internals/fault-campaign.md."""
