// Every node checks what it sees.
#define _GNU_SOURCE
#include <assert.h>
#include <dirent.h>
#include <fcntl.h>
#include <ftw.h>
#include <reprise/reprise.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
#include <wchar.h>

static void test_protection(void) {
  const int descriptor = open("state.bin", O_RDWR);
  char* bytes = mmap(NULL, 4, PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
  assert(mprotect(bytes, 4, PROT_READ | PROT_WRITE) == 0);
  bytes[0] = 'O';
  munmap(bytes, 4);
  assert(fgetc(fopen("state.bin", "r")) == 'O');
  bytes = mmap(NULL, 4, PROT_READ, MAP_SHARED, open("tree/east/a", O_RDONLY), 0);
  assert(mprotect(bytes, 4, PROT_READ | PROT_WRITE) != 0);
}

static int is_visible(const struct dirent* entry) { return entry->d_name[0] != '.'; }

static ino_t read_first_inode(const char* directory) {
  struct dirent** entries = NULL;
  assert(scandir(directory, &entries, is_visible, NULL) == 1);
  return entries[0]->d_ino;
}

static int entry_count = 0;

static int count_entry(const char* path, const struct stat* status, int type, struct FTW* position) {
  assert(position->level != 0 || strcmp(path + position->base, "tree") == 0);
  ++entry_count;
  return 0;
}

static void test_encoding(void) {
  FILE* stream = fopen("names.txt", "wx,ccs=UTF-16LE");
  assert(fputws(L"\u00c5land", stream) >= 0 && fclose(stream) == 0);
  assert(fgetwc(fopen("names.txt", "r,ccs=UTF-16LE")) == 0xc5);
}

int main(void) {
  reprise_initialize();
  test_protection();
  assert(read_first_inode("tree/east") != read_first_inode("tree/west"));
  assert(nftw("tree//", count_entry, 8, 0) == 0 && entry_count == 5);
  test_encoding();
  return 0;
}
