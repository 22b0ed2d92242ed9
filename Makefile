# A front end for the presets in CMakePresets.json. See docs/development.md.

JOBS ?= $(shell nproc)
# Each Python test runs several processes in real time, so it gets four cores.
PYTEST_JOBS ?= $(shell echo $$(( ($(JOBS) + 3) / 4 )))
# Debian's python3-* packages are installed for this interpreter only.
PYTHON := /usr/bin/python3
INSTALL_PACKAGES := scripts/install_packages.sh

.PHONY: build test test-asan test-tsan test-install package demo bench lint format configure clean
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
	rm -rf build build-asan build-tsan dist
