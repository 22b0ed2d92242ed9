# The time of CI

CI took 22 to 27 minutes on 32 cores: seven steps in sequence, five builds and clang-tidy on about 580 files, none of them cached.

| Change | Measured by itself |
|---|---|
| ccache, with paths relative to the checkout | A release build in a second checkout: 23 s instead of 93, with 96% hits |
| Precompiled library headers | 15 to 50% less compile time for five sample files |
| Caching clang-tidy's passes by their inputs | Two directories: 1.0 s instead of 6.4 |
| Lint and the other builds run beside the Python tests, in the idle scheduling class | With partly warm caches, their 450 s were hidden completely |

No check was dropped. The Python tests wait in real time for about 10 minutes, and now bound the total, so it is not yet halved.
More workers would shorten them, but several lab tests fail when their processes wait for a core: one run that was started in
the idle class by mistake, on a busy machine, had 28 failures, of which five were real.

## The overlap was withdrawn

One run with the overlap failed on a commit that had passed before, and the end of its log did not name the test. A second run, beside
other compilers and simulators at a load average of 50 to 100, had eight failures, all of real-time lab tests: three files beside a call
that missed their 60 s, and five calls that lost frames. The idle class does not protect them: with `sched_autogroup_enabled`, it ranks a process only
within its own session, and it never limits the use of caches, memory bandwidth or the disk. That the overlap caused the first failure is a guess.
The steps now run in sequence again, and the log ends with the name of each failure.
