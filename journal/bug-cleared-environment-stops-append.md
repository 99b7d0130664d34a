# A runtime without the run's variables could not publish a store

**Found by** a model acting as a tester of 0.8.0. After `os.environ.clear()`, `append_fields` ended with `Invalid cross-device link`.

**Cause.** Without `REPRISE_AGENT_LINK`, each node's runtime ran alone, but still under the file layer. Its staging directory had a hidden name, which the layer takes for a direct path,
and it renames no directory from there. `save_fields` failed too, as did any command of `main` with its own runtime, and a program behind `env -i`.

**Fix.** The runtime takes the link from the initial environment, so the program joins its run. A runtime that is alone under the layer stages under an ordinary name, so its outputs are
files of code outside tasks. The second attempt failed on the store's path through `/proc/self/fd`, which is direct too; such a runtime now uses the path itself.
The third hung in a command of `main`, whose runtime declared its outputs as if it were the node's. It now makes no request of its own.

**Cost.** One read of `/proc/self/environ`. A program behind `env -i` still runs sequentially on each node.

**Test.** `Bugs.growth-cleared-environment-stops-append`.
