"""The fault campaign: see docs/fault-campaign.md."""
