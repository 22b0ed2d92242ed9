# A front end for the presets in CMakePresets.json. See docs/development.md.

JOBS ?= $(shell nproc)
# A Python test waits in real time and uses a quarter of a core on average. The rest is headroom.
PYTEST_JOBS ?= $(JOBS)
FUZZ_SECONDS ?= 600
# Debian's python3-* packages are installed for this interpreter only.
PYTHON := /usr/bin/python3
BUILD_RELEASE := cmake --build --preset release --parallel $(JOBS)

.PHONY: build test test-debug test-asan test-tsan test-aarch64 test-install test-systemd fuzz
.PHONY: test-known-issues package demo bench lint format configure clean
.PHONY: compile-debug compile-asan compile-tsan compile-aarch64 compile-phone test-phone
.NOTPARALLEL:

build: configure
	$(BUILD_RELEASE) --target apps/all bindings/jvm/all examples/all lab/all packaging/all sim/all src/all

configure: packages/build
	cmake --preset release

test: packages/build+lab+package+test configure
	$(BUILD_RELEASE)
	ctest --preset release --parallel $(JOBS); ctest_status=$$?; \
	  $(PYTHON) -m pytest --numprocesses=$(PYTEST_JOBS) && exit $$ctest_status

compile-debug compile-asan compile-tsan: compile-%: packages/build+lab+test
	cmake --preset $*
	cmake --build --preset $* --parallel $(JOBS)

compile-aarch64: packages/build+aarch64
	scripts/create_aarch64_sysroot.sh
	cmake --preset aarch64
	cmake --build --preset aarch64 --parallel $(JOBS)

compile-phone: packages/build+phone
	cmake --preset phone
	cmake --build --preset phone --parallel $(JOBS)

test-phone: packages/lab+test compile-phone build
	$(PYTHON) -m pytest -m phone_build tests/phone

test-debug test-asan test-tsan test-aarch64: test-%: compile-%
	ctest --preset $* --parallel $(JOBS)

test-install: packages/build+lab+test build
	$(PYTHON) -m pytest -m fresh_build

test-known-issues: packages/build+lab+test configure
	$(BUILD_RELEASE)
	$(PYTHON) -m pytest --numprocesses=$(PYTEST_JOBS) tests/known_issues/test_*.py

test-systemd: packages/systemd package
	tests/packaging/run_in_virtual_machine.sh dist

package: packages/build+package build
	cpack --config build/CPackConfig.cmake -B dist

fuzz: packages/build+fuzz
	cmake --preset fuzz
	cmake --build --preset fuzz --parallel $(JOBS)
	scripts/run_fuzzers.sh $(FUZZ_SECONDS)

demo: packages/build+lab configure
	$(BUILD_RELEASE) --target apps/all lab/all
	$(PYTHON) -m lab.demo

bench: packages/build+lab+bench configure
	$(BUILD_RELEASE)
	$(PYTHON) bench/run.py $(MODULES)

lint: packages/build+lab+test+lint
	JOBS=$(JOBS) scripts/lint.sh

format: packages/lint
	scripts/lint.sh --fix --no-tidy

clean:
	rm -rf build build-aarch64 build-asan build-debug build-fuzz build-lint build-phone build-tsan dist

# packages/A+B installs scripts/packages/{A,B}.txt. It comes first, so sudo asks before the build.
packages/%:
	@scripts/install_packages.sh $(subst +, ,$*)
