JOBS ?= $(shell nproc)
CMAKE_FLAGS ?=
CTEST_FLAGS ?=

CONFIGURE = cmake -G Ninja --log-level=WARNING $(CMAKE_FLAGS)
CTEST = ctest --parallel $(JOBS) --output-on-failure --no-tests=error --output-junit results.xml $(CTEST_FLAGS)
# With CI=true, lists the tests that CTest skipped in build directory $(1), and fails if there are any.
check_no_skips = [ "$(CI)" != true ] || ! grep -B1 '<skipped' $(1)/results.xml
list_files = $(wildcard $(shell git ls-files --cached --others --exclude-standard $(1)))
CXX_FILES = $(call list_files,'*.cpp' '*.hpp' '*.c' '*.h')
SHELL_FILES = $(call list_files,'*.sh' '*.sbatch' .ci/run 'cmake/debian/*')
PYTHON_FILES = $(call list_files,'*.py')
PYTHON_SOURCE_FILES = $(filter-out tests/%,$(PYTHON_FILES))
BUG_HARNESS_FILES = $(call list_files,tests/bugs/check.py 'tests/bugs/harness/*.py')

.PHONY: build demo demo-programs test test-release test-asan test-tsan test-toolchain
.PHONY: lint lint-includes lint-format lint-scripts lint-tidy lint-packages format clean
.NOTPARALLEL:

build: TARGETS = all
demo-programs: TARGETS = reprise_cli coastal
build demo-programs:
	scripts/install-packages.sh
	$(CONFIGURE) -B build -DCMAKE_BUILD_TYPE=Release -DREPRISE_BUILD_TESTS=OFF
	cmake --build build --parallel $(JOBS) --target $(TARGETS)

demo: demo-programs
	scripts/run-demo.sh build

test: test-release test-asan test-tsan

test-release:
	scripts/install-packages.sh test
	$(CONFIGURE) -B build -DCMAKE_BUILD_TYPE=Release -DREPRISE_BUILD_TESTS=ON
	cmake --build build --parallel $(JOBS)
	$(CTEST) --test-dir build
	$(call check_no_skips,build)

# Sanitizers make GCC warn falsely, so warnings are no errors here.
# setarch turns off address randomization: GCC 12's sanitizers cannot start when vm.mmap_rnd_bits exceeds 28.
test-asan: SANITIZERS = address,undefined
test-tsan: SANITIZERS = thread
test-asan test-tsan: test-%:
	scripts/install-packages.sh test
	$(CONFIGURE) -B build-$* -DCMAKE_BUILD_TYPE=Sanitize -DCMAKE_CXX_FLAGS_SANITIZE='-O1 -D_GLIBCXX_ASSERTIONS' \
	  -DREPRISE_SANITIZERS=$(SANITIZERS) -DREPRISE_WARNINGS_AS_ERRORS=OFF
	cmake --build build-$* --parallel $(JOBS) --target sanitize_tests
	$(shell setarch -R echo setarch -R 2>/dev/null) $(CTEST) --test-dir build-$* --label-regex sanitize
	$(call check_no_skips,build-$*)

test-toolchain:
	JOBS=$(JOBS) scripts/check-current-toolchain.sh

lint: lint-includes lint-format lint-scripts lint-tidy

lint-includes:
	scripts/check-includes.sh

lint-format: lint-packages
	@clang-format --dry-run --Werror $(CXX_FILES)

lint-scripts: lint-packages
	shellcheck $(SHELL_FILES)
	flake8 --max-line-length 120 $(PYTHON_FILES)
	mypy --strict --ignore-missing-imports $(PYTHON_SOURCE_FILES)
	mypy --strict $(BUG_HARNESS_FILES)

lint-tidy: lint-packages
	$(CONFIGURE) -B build -DCMAKE_BUILD_TYPE=Release -DREPRISE_BUILD_TESTS=ON
	run-clang-tidy -quiet -j $(JOBS) -p build '\.(c|cpp)$$'

lint-packages:
	scripts/install-packages.sh test lint

format: lint-packages
	@clang-format -i $(CXX_FILES)

clean:
	rm -rf build build-asan build-tsan build-conda
