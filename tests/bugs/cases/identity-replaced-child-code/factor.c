// Both a program and a library that give the value of FACTOR.
#ifndef FACTOR
#define FACTOR 2
#endif

int get_factor(void) { return FACTOR; }

int main(void) { return get_factor(); }
