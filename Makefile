JOBS ?= $(shell nproc)
CMAKE_FLAGS ?=
CTEST_FLAGS ?=
FURTHER_STAGES ?=

CONFIGURE = cmake -G Ninja --log-level=WARNING -DREPRISE_UNITY_TESTS=ON $(CMAKE_FLAGS)
STAGE = scripts/run-stage.sh $@
# The tests have timeouts, so each suite runs alone. The other long stages share its lock.
SHARED_LOCK = flock --shared --close Makefile
RUN_TESTS = flock --exclusive --close Makefile $(STAGE) $(1) scripts/run-tests.sh $(2) --parallel $(JOBS) $(CTEST_FLAGS)
# Leaves the cores to test-toolchain and test-numpy, whose programs have timeouts too.
IN_BACKGROUND = chrt --idle 0
# Saves memory: the sanitizer builds hold this lock, and clang-tidy starts when they have ended.
BUILD_LOCK = CMakeLists.txt
list_files = $(wildcard $(shell git ls-files --cached --others --exclude-standard $(1)))
CXX_FILES = $(call list_files,'*.cpp' '*.hpp' '*.c' '*.h')
SHELL_FILES = $(call list_files,'*.sh' '*.sbatch' .ci/run 'cmake/debian/*')
PYTHON_FILES = $(call list_files,'*.py')
PYTHON_SOURCE_FILES = $(filter-out tests/%,$(PYTHON_FILES))
BUG_HARNESS_FILES = $(call list_files,tests/bugs/check.py 'tests/bugs/harness/*.py')

.PHONY: build demo demo-programs test test-release test-asan test-tsan test-toolchain test-numpy test-newest repeat
.PHONY: build-release build-asan build-tsan test-packages test-timed
.PHONY: lint lint-includes lint-format lint-shell lint-python lint-types lint-harness lint-scripts lint-tidy lint-packages
.PHONY: conda-package format clean

build: TARGETS = all
demo-programs: TARGETS = reprise_cli coastal
build demo-programs:
	scripts/install-packages.sh
	$(CONFIGURE) -B build -DCMAKE_BUILD_TYPE=Release -DREPRISE_BUILD_TESTS=OFF
	cmake --build build --parallel $(JOBS) --target $(TARGETS)

demo: demo-programs
	scripts/run-demo.sh build

conda-package:
	scripts/build-conda-package.sh

# A failure ends only the stages that depend on it.
test: test-packages
	@$(MAKE) --no-print-directory --jobs --keep-going $(FURTHER_STAGES) test-release test-asan test-tsan

test-packages:
	@scripts/install-packages.sh test

build-release: test-packages
	$(CONFIGURE) -B build -DCMAKE_BUILD_TYPE=Release -DREPRISE_BUILD_TESTS=ON
	$(SHARED_LOCK) $(STAGE) ninja -C build -j $(JOBS) -k 0 --quiet

test-release: build-release
	$(call RUN_TESTS,,build)

# Sanitizers make GCC warn falsely, so warnings are no errors here. AddressSanitizer compiles a quarter faster with -Og.
build-asan: SANITIZERS = address,undefined
build-asan: OPTIMIZATION = -Og
build-tsan: SANITIZERS = thread
build-tsan: OPTIMIZATION = -O1
build-asan build-tsan: test-packages
	$(CONFIGURE) -B $@ -DCMAKE_BUILD_TYPE=Sanitize -DCMAKE_CXX_FLAGS_SANITIZE='$(OPTIMIZATION) -D_GLIBCXX_ASSERTIONS' \
	  -DREPRISE_SANITIZERS=$(SANITIZERS) -DREPRISE_WARNINGS_AS_ERRORS=OFF -DREPRISE_UNITY_BUILD=ON
	$(SHARED_LOCK) flock --shared --close $(BUILD_LOCK) $(STAGE) $(IN_BACKGROUND) \
	  ninja -C $@ -j $(JOBS) -k 0 --quiet sanitize_tests

# setarch turns off address randomization: GCC 12's sanitizers cannot start when vm.mmap_rnd_bits exceeds 28.
test-asan test-tsan: test-%: build-%
	$(call RUN_TESTS,$(shell setarch -R echo setarch -R 2>/dev/null),$<) --label-regex sanitize

test-timed: build-release
	cmake --install build --prefix build/timed-prefix >/dev/null
	xargs tests/bugs/check.py build/timed-prefix --jobs $$(($(JOBS) / 4 + 1)) <tests/bugs/timed-cases.txt

test-toolchain:
	JOBS=$(JOBS) $(SHARED_LOCK) $(STAGE) scripts/check-current-toolchain.sh

test-numpy: build-release
	$(SHARED_LOCK) $(STAGE) scripts/check-current-numpy.sh

test-newest:
	CONDA_VERSIONS=$(or $(CONDA_VERSIONS),newest) $(MAKE) --keep-going test-toolchain test-numpy

repeat: build-release
	scripts/repeat_tests.py --base '$(or $(BASE),HEAD)' --tests '$(value TESTS)' --count $(or $(COUNT),20) --jobs $(JOBS)

lint: lint-includes lint-format lint-scripts lint-tidy
lint-scripts: lint-shell lint-python lint-types lint-harness

lint-includes:
	@$(STAGE) scripts/check-includes.sh

lint-format: lint-packages
	@$(STAGE) clang-format --dry-run --Werror $(CXX_FILES)

lint-shell: lint-packages
	@$(STAGE) shellcheck $(SHELL_FILES)

lint-python: lint-packages
	@$(STAGE) flake8 --max-line-length 120 $(PYTHON_FILES)

lint-types: lint-packages
	@$(STAGE) mypy --strict --ignore-missing-imports --cache-dir .mypy_cache/source $(PYTHON_SOURCE_FILES)

lint-harness: lint-packages
	@$(STAGE) mypy --strict --cache-dir .mypy_cache/harness $(BUG_HARNESS_FILES)

# Clang finds deprecated calls inside GCC 12's std::stable_sort. GCC reports those of this project. Huge pages save a tenth.
lint-tidy: lint-packages
	CXXFLAGS= $(CONFIGURE) -B build-lint -DCMAKE_BUILD_TYPE=Release -DREPRISE_BUILD_TESTS=ON -DREPRISE_UNITY_BUILD=ON
	GLIBC_TUNABLES=glibc.malloc.hugetlb=1 $(SHARED_LOCK) flock --exclusive --close $(BUILD_LOCK) $(STAGE) $(IN_BACKGROUND) \
	  run-clang-tidy-22 -quiet -hide-progress -j $(JOBS) -p build-lint -extra-arg=-Wno-deprecated-declarations '\.(c|cpp|cxx)$$'

lint-packages:
	@scripts/install-packages.sh test lint

format: lint-packages
	@clang-format -i $(CXX_FILES)

clean:
	rm -rf build build-asan build-tsan build-conda build-lint
