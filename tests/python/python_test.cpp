// The Python module, from an installed and moved prefix.
#include "packaging/installed_package.hpp"

namespace reprise::testing {
namespace {

using Python = InstalledPackage;

TEST_F(Python, ModuleWorksInOneProcess) {
  run_script(REPRISE_PYTHON " -B -m unittest discover $source/tests/python '*_test.py'");
}

TEST_F(Python, SlicesProgressAndTheFiniteCheckWorkOnSeveralNodes) {
  const std::string output = run_script("python=" REPRISE_PYTHON R"script(
cat > model.py <<'END'
import sys, numpy as np, reprise
def divide(tile: reprise.ReadWrite, divisor: float):
    tile[0, 1]["v"] /= divisor
runtime = reprise.Runtime()
grid = runtime.create_grid([reprise.GridAxis(2, 2), reprise.GridAxis(4, 2)])
flow = runtime.create_field("flow", grid, [("u", "f8"), ("v", "f8")])
flow[:] = (np.nan, 4)
flow[1, ::2] = (1, 2)
runtime.launch(divide, flow[grid.get_interior(3)], float(sys.argv[1]))
runtime.report_progress(1, 4)
print(np.asarray(flow)["v"].tolist())
END
reprise run --nodes 2 --workers 1 --check-finite --run-directory run -- $python model.py 8
reprise status --run-directory run | grep -o 'step 1 of 4'
reprise run --nodes 2 --workers 1 --check-finite -- $python model.py 0 2> errors || grep -o -m 1 'model.py:9.* into \w*' errors)script");
  EXPECT_EQ(output,
            "[[4.0, 4.0, 4.0, 4.0], [2.0, 4.0, 2.0, 0.5]]\nstep 1 of 4\n"
            "model.py:9 failed: it turned the 2nd component of cell x=3, y=1 of field \"flow\" into infinity\n");
}

TEST_F(Python, RedirectedLinesGoWhereTheyDoInASequentialRun) {
  const std::string output = run_script("python=" REPRISE_PYTHON R"script(
for name in $(grep -o 'test_[a-z_]*' $source/tests/python/redirections.py); do
  reprise run --nodes 1 --workers 3 -- $python $source/tests/python/redirections.py RedirectionTest.$name
done
reprise run --nodes 1 --workers 3 -- $python $source/tests/python/redirections.py replace 2> errors ||
  grep -o -m 1 'restore the stream' errors)script");
  EXPECT_EQ(output, "task\nrestore the stream\n");
}

TEST_F(Python, ProgramSurvivesACrashWithTheSequentialResult) {
  const std::string output = run_script("python=" REPRISE_PYTHON R"(
    reprise run --sequential -- $python $source/tests/python/model.py expected > expected.txt
    reprise run --nodes 3 --workers 2 --report report.json -- $python $source/tests/python/model.py output crashed > output.txt
    diff -r expected output; diff expected.txt output.txt
    wc -l < output.txt; ls output | wc -l; jq '.recoveries[0].resumed_position > 0' report.json)");
  EXPECT_EQ(output, "5\n41\ntrue\n");
}

TEST_F(Python, ResumeJumpsOverALoopThatFirstLaunchesItsTask) {
  const std::string output = run_script("python=" REPRISE_PYTHON R"script(
cat > model.py <<'END'
import sys, reprise
def write(path: reprise.OutputFile):
    open(path, "w").close()
runtime = reprise.Runtime()
step = 0
while step < int(sys.argv[1]):
    (step,) = runtime.register_loop_state(step)
    print("iteration", step, file=sys.stderr)
    runtime.launch(write, f"out/{step}")
    runtime.wait(runtime.request_checkpoint())
    step += 1
END
reprise run --run-directory run -- $python model.py 8 2> errors
reprise run --run-directory run --resume -- $python model.py 9 2>&1 | grep ^iteration)script");
  EXPECT_EQ(output, "iteration 6\niteration 7\niteration 8\n");
}

TEST_F(Python, ResumeNoticesAChangedPackageAndChildrenSeeEarlierOutputs) {
  const std::string output = run_script("python=" REPRISE_PYTHON R"script(
cat > model.py <<'END'
import subprocess, sys, reprise
sys.path.append("site-packages")
import physics
def write(path: reprise.OutputFile):
    open(path, "w").write(physics.NAME)
runtime = reprise.Runtime()
runtime.launch(write, "name")
print(subprocess.check_output(["cat", "name"], text=True))
runtime.request_checkpoint()
END
mkdir site-packages
echo 'NAME = "old"' > site-packages/physics.py
$python -m compileall -q site-packages
reprise run --nodes 2 --workers 2 --run-directory run -- $python model.py
echo 'NAME = "newer"' > site-packages/physics.py
$python -m compileall -qf site-packages
reprise run --run-directory run --resume -- $python model.py 2> errors || grep -c physics.py errors)script");
  EXPECT_EQ(output, "old\n1\n");
}

TEST_F(Python, ATaskCannotWriteToAFileObjectOfTheProgram) {
  const std::string output = run_script("python=" REPRISE_PYTHON R"script(
cat > model.py <<'END'
import io, sys, reprise
def write_row():
    log.write(row)
    print("row", file=io.TextIOWrapper(io.BytesIO()))
log, row = eval(sys.argv[1])
with log:
    runtime = reprise.Runtime()
    runtime.launch(write_row)
    runtime.finish()
END
for log in 'open("log", "w"), "1"' 'open("log", "ab"), b"1"' 'open("log", "r+b"), b"1"' 'sys.stderr, "1"'; do
  reprise run --workers 1 -- $python model.py "$log" 2> errors && echo accepted || grep -c "a task writes to log" errors
done)script");
  EXPECT_EQ(output, "1\n1\n1\naccepted\n");
}

TEST_F(Python, RecoveryRefusesAModuleThatWasEditedDuringTheRun) {
  const std::string output = run_script("python=" REPRISE_PYTHON R"script(
cat > model.py <<'END'
import os, pathlib, signal, sys, reprise, early
def add(tile: reprise.ReadWrite):
    import late
    tile[0] += early.VALUE + late.VALUE
runtime = reprise.Runtime()
tiles = runtime.create_partition(1, 1)
field = runtime.create_field("field", tiles)
runtime.launch(add, field[tiles[0]])
runtime.wait(runtime.request_checkpoint())
if (module := pathlib.Path(sys.argv[1])).read_text() != "VALUE = 20":
    module.write_text("VALUE = 20")
    os.kill(os.getpid(), signal.SIGKILL)
runtime.launch(add, field[tiles[0]])
print(runtime.read(field[tiles[0]]))
END
for module in early.py late.py; do
  echo 'VALUE = 1' | tee early.py > late.py
  REPRISE_DIRECT_PATHS=$module reprise run --workers 1 --standby off -- $python -B model.py $module 2> errors || echo refused
  grep -q "input file $module" errors && echo named
done)script");
  EXPECT_EQ(output, "refused\nnamed\nrefused\nnamed\n");
}

TEST_F(Python, ResumeNoticesAChangedModuleThatWasLoadedFromItsBytecode) {
  const std::string output = run_script("python=" REPRISE_PYTHON R"script(
cat > model.py <<'END'
import importlib.util
spec = importlib.util.spec_from_file_location("physics", "physics.py")
spec.loader.exec_module(importlib.util.module_from_spec(spec))
import reprise
reprise.Runtime().request_checkpoint()
END
echo 'RATE = 1' > physics.py
$python -m compileall -q physics.py
reprise run --nodes 2 --run-directory run -- $python model.py
echo 'RATE = 20' > physics.py
$python -m compileall -qf physics.py
reprise run --run-directory run --resume -- $python model.py 2> errors || grep -c physics.py errors)script");
  EXPECT_EQ(output, "1\n");
}

TEST_F(Python, ResumeComparesLoopStateByValue) {
  const std::string output = run_script("python=" REPRISE_PYTHON R"script(
cat > model.py <<'END'
import sys, reprise
runtime = reprise.Runtime()
step, first, second = 0, *eval(sys.argv[1])
while step < 5:
    step, first, second = runtime.register_loop_state(step, first, second)
    runtime.wait(runtime.request_checkpoint())
    step += 1
END
reprise run --workers 1 --run-directory run -- $python model.py '[0.5] * 2'
for values in '0.5, float("0.5")' '0.5, 0.25'; do
  reprise run --workers 1 --run-directory run --resume -- $python model.py "$values" 2> errors && echo accepted ||
    grep -c -m 1 register_loop_state errors
done)script");
  EXPECT_EQ(output, "accepted\n1\n");
}

TEST_F(Python, JumpRestoresAFloatCounterAndTheLayoutOfArrays) {
  const std::string output = run_script("python=" REPRISE_PYTHON R"script(
cat > model.py <<'END'
import sys, numpy, reprise
runtime = reprise.Runtime()
time, levels = 0, numpy.arange(6).reshape(2, 3).T
alias, iteration_count = {"levels": levels}, 0
while time < float(sys.argv[1]):
    time, levels, alias = runtime.register_loop_state(time, levels, alias)
    levels += 1
    runtime.wait(runtime.request_checkpoint("step"))
    time, iteration_count = time + 0.75, iteration_count + 1
print(time, levels.ravel("K"), alias["levels"] is levels, iteration_count)
END
reprise run --workers 1 --run-directory run -- $python model.py 3
reprise run --workers 1 --run-directory run --resume-from step -- $python model.py 4)script");
  EXPECT_EQ(output, "3.0 [4 5 6 7 8 9] True 4\n4.5 [ 6  7  8  9 10 11] True 4\n");
}

TEST_F(Python, TasksFinishBeforeTheShutdownAndWhileAnExtensionWaits) {
  const std::string output = run_script("python=" REPRISE_PYTHON R"script(
cat > model.py <<'END'
import ctypes, time, reprise
from concurrent.futures import ThreadPoolExecutor
def print_number(number):
    time.sleep(0.3)
    print(ThreadPoolExecutor().submit(abs, number).result())
runtime = reprise.Runtime()
runtime.launch(print_number, -1)
runtime.flush_launches()
ctypes.PyDLL(reprise._reprise.__file__).reprise_compute_checksum()  # This call keeps the GIL.
runtime.launch(print_number, -2)
END
timeout 60 reprise run --nodes 1 --workers 3 -- $python model.py
timeout 60 $python model.py)script");
  EXPECT_EQ(output, "1\n2\n1\n2\n");
}

TEST_F(Python, EmbeddedInterpreterEndsAsAScriptDoes) {
  const std::string output = run_script(R"script(
cat > library.py <<'END'
import atexit, reprise
table, log = open("table", "w"), open("log", "w")
def get_number() -> int:
    return 7
def add_row(step):
    print(step, file=table)
    reprise.Runtime().launch(get_number)
@atexit.register
def close_log():
    runtime = reprise.Runtime()
    print(runtime.wait(runtime.launch(get_number)), file=log)
    log.close()
END
cat > model.c <<'END'
#include <reprise/python.h>
#include <reprise/reprise.h>
int main(void) {
  reprise_initialize();
  for (int step = 0; step < 100; ++step) reprise_call_python("library.add_row", step);
}
END
gcc model.c -o model $(pkg-config --cflags --libs reprise) -lreprise_python
for launcher in '' 'reprise run --nodes 2 --workers 2 --'; do
  PYTHONPATH=. $launcher ./model
  wc -l < table; cat log; rm table log
done)script");
  EXPECT_EQ(output, "100\n7\n100\n7\n");
}

TEST_F(Python, AForkedChildMayExitInEveryLanguage) {
  const std::string output = run_script("python=" REPRISE_PYTHON R"script(
cat > model.py <<'END'
import os, sys, reprise
with reprise.Runtime():
    if os.fork() == 0:
        sys.exit(3)
    print(os.waitstatus_to_exitcode(os.wait()[1]))
END
cat > model.cpp <<'END'
#include <sys/wait.h>
#include <unistd.h>
#include <cstdio>
#include <reprise/reprise.hpp>
#include <reprise/shared_runtime.hpp>
int wait_for_child() {
  int status = 0;
  wait(&status);
  return WEXITSTATUS(status);
}
int fork_in_task() {
  if (fork() == 0) std::exit(5);
  return wait_for_child();
}
int main() {
  reprise::SharedRuntime runtime;
  if (fork() == 0) return 3;
  const int first = wait_for_child();
  if (fork() == 0) std::exit(4);
  const int second = wait_for_child();
  std::printf("%d %d %d\n", first, second, runtime.wait(runtime.launch<fork_in_task>()));
}
END
g++ -std=c++20 model.cpp -o model $(pkg-config --cflags --libs reprise)
for launcher in '' 'reprise run --nodes 2 --workers 2 --'; do
  $launcher $python model.py; $launcher ./model
done)script");
  EXPECT_EQ(output, "3\n3 4 5\n3\n3 4 5\n");
}

TEST_F(Python, LibraryInAFortranModelSurvivesACrash) {
  const std::string output = run_script(R"(
    gfortran $source/tests/python/embedding_model.f90 -o model $(pkg-config --cflags --libs reprise-fortran) -lreprise_python
    cp $source/tests/python/diagnostics.py .
    PYTHONPATH=. CRASH_MARKER=crashed reprise run --nodes 3 --workers 2 --report report.json -- ./model
    jq -c '.recoveries | if .[0].resumed_position > 0 then true else . end' report.json)");
  std::string expected;
  for (int step = 1; step <= 20; ++step) {
    expected += "step " + std::to_string(step) + "\nenergy " + std::to_string(100 * step * step) + ".0\n";
  }
  EXPECT_EQ(output, expected + "true\n");
}

}  // namespace
}  // namespace reprise::testing
