"""Lockstep runs one small per-vertex function on graphs too large for one machine."""
