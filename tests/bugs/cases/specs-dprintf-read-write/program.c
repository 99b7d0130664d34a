#define _GNU_SOURCE
#include <aio.h>
#include <errno.h>
#include <fcntl.h>
#include <reprise/reprise.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/uio.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  reprise_initialize();
  const int flags = (argument_count > 1 && atoi(arguments[1]) ? O_WRONLY : O_RDWR) | O_CREAT;
  char line[] = "step 200\n";
  dprintf(open("dprintf.txt", flags, 0644), "step %d\n", 200);
  if (pwritev2(open("pwritev2.txt", flags, 0644), &(struct iovec){line, sizeof line - 1}, 1, 0, 0) < 0)
    perror("pwritev2");
  struct aiocb request = {
      .aio_fildes = open("aio_write.txt", flags, 0644), .aio_buf = line, .aio_nbytes = sizeof line - 1};
  aio_write(&request);
  while (aio_error(&request) == EINPROGRESS) usleep(1000);
  if ((errno = aio_error(&request)) != 0) perror("aio_write");
  return 0;
}
