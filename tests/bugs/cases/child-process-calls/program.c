// Starts children in ways that the C library implements with internal calls. Each appends to a log.
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <reprise/reprise.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

static char* empty_environment[] = {NULL};

static int wait_for_child(void) {
  int status = 1;
  wait(&status);
  return status;
}

static int spawn_script(posix_spawn_file_actions_t* actions, char* path) {
  char* arguments[] = {path, NULL};
  const int error = posix_spawn(NULL, path, actions, NULL, arguments, empty_environment);
  return error != 0 ? error : wait_for_child();
}

static void run_filters(const reprise_task* task) {
  (void)task;
  FILE* stream = popen("echo $STEP; exit 3", "r");
  assert(fgetc(stream) == '1' && pclose(stream) == W_EXITCODE(3, 0));
  stream = popen("exit $(wc -l)", "w");
  fputs("\n\n", stream);
  assert(pclose(stream) == W_EXITCODE(2, 0));
}

int main(void) {
  reprise_initialize();
  const reprise_partition* tiles = reprise_create_partition(1, 1);
  const reprise_field field = reprise_create_field("field", tiles, REPRISE_DOUBLE, 1);
  setenv("STEP", "1", 1);
  REPRISE_LAUNCH(reprise_define_task("run_filters", run_filters),
                 REPRISE_ACCESSES({field, tiles->whole, REPRISE_WRITE}));
  // Without the launcher, a task sees the present environment.
  if (getenv("REPRISE_FILE_SERVER") != NULL) setenv("STEP", "2", 1);
  reprise_compute_checksum();

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, 20, "member", O_RDONLY | O_DIRECTORY, 0);
  posix_spawn_file_actions_adddup2(&actions, 20, 21);
  posix_spawn_file_actions_addfchdir_np(&actions, 21);
  posix_spawn_file_actions_addchdir_np(&actions, "output");
  posix_spawn_file_actions_addclosefrom_np(&actions, 3);
  posix_spawn_file_actions_addopen(&actions, 1, "log", O_WRONLY | O_CREAT | O_APPEND, 0644);
  assert(spawn_script(&actions, "../script") == ENOENT && access("log", F_OK) != 0);

  mkdir("member", 0755);
  mkdir("member/output", 0755);
  const int script = open("member/script", O_WRONLY | O_CREAT, 0755);
  dprintf(script, "#!/bin/sh\necho child; echo own >> own.log\n");
  close(script);
  for (int count = 0; count < 2; ++count) assert(spawn_script(&actions, "../script") == 0);
  struct stat status;
  assert(stat("member/output/log", &status) == 0 && status.st_size == 12);

  const int existing = open("existing", O_RDWR | O_CLOEXEC);
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, existing, 1);
  assert(spawn_script(&actions, "member/script") == 0 && write(existing, "parent\n", 7) == 7);

  if (fork() == 0) {
    char* arguments[] = {"sh", "-c", "echo fexecve >> shell.log", NULL};
    _exit(fexecve(open("/bin/sh", O_RDONLY), arguments, empty_environment));
  }
  assert(wait_for_child() == 0);
  clearenv();
  assert(system("echo 'it'\\''s' \"$0\" >> shell.log") == 0);
  setenv("LD_PRELOAD", "libm.so.6", 1);
  assert(pclose(popen("echo popen >> shell.log", "r")) == 0);
}
