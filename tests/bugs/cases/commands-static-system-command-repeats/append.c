#include <stdio.h>

int main(void) { return fputs("row\n", fopen("table.txt", "a")) < 0; }
