#include <elf.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

__attribute__((section(".note.go.buildid"), aligned(4), used)) static const struct {
  Elf64_Nhdr header;
  char name[4];
  char build_id[4];
} note = {{4, 4, 4}, "Go", "id"};

int main(void) {
  const long descriptor = syscall(SYS_openat, AT_FDCWD, "jobs.txt", O_WRONLY | O_CREAT | O_APPEND, 0644);
  return write(descriptor, "row\n", 4) != 4;
}
