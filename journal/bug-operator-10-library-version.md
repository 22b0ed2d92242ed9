# C++ programs of 0.1.0 crashed after the library upgrade

- **Found by:** the operator tools tester (a model).
- **How it showed:** The README's program, linked against 0.1.0, aborted in `Endpoint::open` with the next release's
  library.
- **Cause:** The layouts of the public types changed, and the version, which gives the SONAME, did not.
- **Fix:** The version is 0.3.0; the fixture of the release between has the name 0.2.0. `libroamlink0.3` installs beside
  `libroamlink0.1` and takes over the C library. `find_package(roamlink 0.1)` still accepts it.
- **Test:** `test_library_does_not_replace_that_of_an_earlier_release` in `tests/packaging/test_installation.py`.
