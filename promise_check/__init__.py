"""Records what clients send and receive under faults, and checks the record against P1 to P5.

It uses only the public commands and packet captures. See docs/promises.md.
"""
