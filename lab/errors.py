"""The lab's exception type."""


class LabError(RuntimeError):
    """A lab operation failed or timed out."""
