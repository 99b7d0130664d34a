#pragma once

namespace reprise::cli {

/// Call this once the whole run has failed or stopped. With `--enable-recovery`, Open MPI's mpirun ignores exit
/// statuses and PMIx_Abort(), but exits with 1 after SIGTERM. If such an mpirun is an ancestor of this process, one of
/// its nodes sends that signal, after a delay in which the others exit.
void report_failure_to_mpirun();

/// Does the same if this process calls exit() with a status other than 0. No work is lost at the start of a job.
void report_early_failure_to_mpirun();

}  // namespace reprise::cli
