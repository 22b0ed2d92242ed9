"""Makes the Python binding and the built library importable."""

import os
import sys

from lab.loopback import BINDING_ENVIRONMENT

os.environ["ROAMLINK_LIBRARY"] = BINDING_ENVIRONMENT["ROAMLINK_LIBRARY"]
sys.path.insert(0, BINDING_ENVIRONMENT["PYTHONPATH"])
