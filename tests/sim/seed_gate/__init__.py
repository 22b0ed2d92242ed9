"""Runs fixed seeds of the simulator, and compares the counts of failing seeds with ceilings."""
