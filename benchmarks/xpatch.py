import shutil
def xs(p,a,b):
    s=open(p).read(); assert a in s,(p,a); s=s.replace(a,b,1)
    if 'experiment.hpp' not in s: s=s.replace('\nnamespace reprise {','\n#include "platform/experiment.hpp"\nnamespace reprise {',1)
    open(p,'w').write(s)
shutil.copy('benchmarks/experiment.hpp','src/platform/')
xs('src/engine/epoch_runtime.cpp','  migrator_.close();','  if (stream_.layout.node_index == 0) experiment.print();\n  migrator_.close();')
p='src/engine/engine.cpp'
xs(p,'  NodeReport& report = stream_.report;\n  const Release','  const std::uint64_t tsc = has_switch(256) ? __rdtsc() - experiment.excluded : 0;\n  NodeReport& report = stream_.report;\n  const Release')
xs(p,'  replayer_.end_fragment(occurrence, tracer_);\n','  replayer_.end_fragment(occurrence, tracer_);\n  ++experiment.total;\n  if (tsc && release.worker_schedule) ++experiment.compiled, experiment.cycles.push_back(__rdtsc() - experiment.excluded - tsc);\n')
xs('src/execution/scheduler.cpp','  run_fragments(max_tasks_between','  const ExcludedScope excluded;\n  run_fragments(max_tasks_between')
xs('src/execution/event_loop.hpp','    if (is_done()) return;\n','    if (is_done()) return;\n    const ExcludedScope excluded;\n')
