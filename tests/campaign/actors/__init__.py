"""Clients that use the cell during a round's faults and check what they get back."""
