# A front end for the presets in CMakePresets.json. See docs/development.md.

JOBS ?= $(shell nproc)
# Each Python test runs several processes in real time, so it gets four cores.
PYTEST_JOBS ?= $(shell echo $$(( ($(JOBS) + 3) / 4 )))
# Debian's python3-* packages are installed for this interpreter only.
PYTHON := /usr/bin/python3
INSTALL_PACKAGES := scripts/install_packages.sh

.PHONY: build test test-asan test-tsan test-aarch64 test-install package demo bench lint format configure clean
.NOTPARALLEL:

build: configure
	cmake --build --preset release --parallel $(JOBS)

configure:
	@$(INSTALL_PACKAGES) build
	cmake --preset release

test: build
	@$(INSTALL_PACKAGES) lab package test
	ctest --preset release --parallel $(JOBS)
	$(PYTHON) -m pytest --numprocesses=$(PYTEST_JOBS)

test-asan test-tsan: test-%:
	@$(INSTALL_PACKAGES) build lab test
	cmake --preset $*
	cmake --build --preset $* --parallel $(JOBS)
	ctest --preset $* --parallel $(JOBS)

test-install: build
	@$(INSTALL_PACKAGES) lab test
	$(PYTHON) -m pytest -m fresh_build

package: build
	@$(INSTALL_PACKAGES) package
	cpack --config build/CPackConfig.cmake -B dist

test-aarch64:
	@$(INSTALL_PACKAGES) build aarch64
	scripts/create_aarch64_sysroot.sh
	cmake --preset aarch64
	cmake --build --preset aarch64 --parallel $(JOBS)
	ctest --preset aarch64 --parallel $(JOBS)

demo: build
	@$(INSTALL_PACKAGES) lab
	$(PYTHON) -m lab.demo

bench: build
	@$(INSTALL_PACKAGES) lab bench
	$(PYTHON) bench/run.py $(MODULES)

lint: configure
	@$(INSTALL_PACKAGES) lab test lint
	JOBS=$(JOBS) scripts/lint.sh

format:
	@$(INSTALL_PACKAGES) lint
	scripts/lint.sh --fix --no-tidy

clean:
	rm -rf build build-aarch64 build-asan build-tsan dist
