# `sequence` was too low after a long loss

- **Found by:** the calls tester (a model).
- **Symptom:** 2,514 for frame 68,050.
- **Cause:** The receiver corrected only one wrap of the 16-bit number.
- **Fix:** Once 16,384 frames lie beyond the last reception report, frames carry their full number.
- **Test:** `tests/endpoint/frame_timing_test.cc`, `CountsSeveralWrapsOfDroppedFrames`.
- **Cost:** A wire change; 3 bytes per packet until the next report.
